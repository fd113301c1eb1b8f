# A stopping server kept a chain for seconds

**Found by** an independent tester who checked the promises line by line (a model).

**How it showed.** After SIGTERM, an attached volume left the server only after 2 to 4 s, in 11 of 18 tries. The server gives up
after 5 s, and a stopping leader after 3 s, so the guest could meet a crash instead of a handover.

**Cause.** A trace of the leader's evaluations showed the volume as stalled. A stall report counts for 1.5 s, also after the
request has completed, and the plan for a stalled chain ignored a stopping member unless another member had failed. Nothing
evaluated the volume again when the report expired.

**Wrong guesses.** A member whose status was still outstanding after the previous rejoin, and a lost flag of the attachment.

**Fix.** The plan for a stalled chain whose members are all reachable hands it over too. The tester's loop then took under 60 ms
in 6 of 6 tries.

**Test.** `StoppingMemberLeavesAtOnceAfterABriefStall`.
