# Closed connections piled up as sessions

**Found by** an independent tester of availability (a model), on real processes.

**How it showed.** After loops of opening and closing one volume, another tenant's median write took 35 ms or more
instead of 1 ms.

**Cause.** Each session was opened in the chain only to be closed, and all of them competed for one table version.

**Fix.** A gateway opens one new session of a volume at a time, and drops one whose client leaves before its turn.

**Test.** `tests/system/availability/test_session_backlog.py`.
