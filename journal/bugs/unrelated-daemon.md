# An unrelated daemon was taken for the fork of a killed client

**Found by** code review, as the cost of [following forks by their command](daemon-returned-as-new-client.md).

**How it showed.** A QEMU was killed, and a gateway without the right to trace passed its record to another `qemu -daemonize`. A third client wrote and left.
When the daemon later opened the volume, it was outdated.

**Cause.** Such a gateway cannot read the stack address that proves a fork, and compared only the name of the command.

**Fix.** Any user may read a command line. A fork can change the size of its own only by setting a title, which replaces the first argument. So a daemon with
the same first argument and another size is no fork.

**What remains.** A daemon whose arguments have the same size, as after a restart with the same command. Comparing their content would exclude more, but
a fork that edits an argument in place, as `strtok` does, would return as a new client and could overwrite its successor. A wrong refusal is the lesser fault. The parent,
the session and the control group all change when a process becomes a daemon, and `/proc/PID/auxv` and `maps` are refused.

**Cost.** One more read of /proc for each connection.

**Test.** `test_unrelated_daemon_is_not_outdated_as_the_fork_of_a_killed_machine`, of which `same_size` is an expected failure.

An independent tester of the fixes (a model) found that a daemon with another first argument, such as the full path of the same program, is still taken for
the fork. It looks like a fork that has set a title, which must not return as a new client. The expected failure is `test_daemon_with_other_first_argument.py`.
