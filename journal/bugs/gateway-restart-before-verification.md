# An export failed if the gateway restarted just before its verification

**Found by** `test_export_outlasts_gateway_restart`, which failed in one of four full runs.

**Cause.** The copy and the comparison are two runs of qemu-img, and `reconnect-delay` covers only a connection that was once open.
The test used to restart the gateway after 1.5 s. It now waits for 4 MiB of output, and in the failed run those appeared
only at the end of the copy, so the restart fell between the two runs.

**Fix.** Every run after the first gets `open-timeout`. Giving it to the first too would turn the error for a stopped gateway into a wait of two minutes.

**Cost.** QEMU also repeats a refused handshake, so a command whose volume is deleted between two runs fails only after that timeout.

**Test.** `test_verification_waits_for_a_restarting_gateway` forces that order for both commands. The older test is unchanged.
