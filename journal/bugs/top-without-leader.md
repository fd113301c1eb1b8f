# `catena top` waited 30 s without a leader

**Found by** an independent tester who checked the promises line by line (a model).

**How it showed.** With two etcd members down, `top --once` failed after 30 s. Every other read returned in 1.6 s with status 3.

**Cause.** It asked only for a current answer, and a follower refused the request even if a stale answer was allowed.

**Fix.** A follower answers with an empty list, as it gives 0 for other figures that only a leader has. The command then prints
no table and exits with 3. The repeating form still waits, so that it survives an election.

**Failed attempt.** We tried to change only the command, and to take a Retry-After as the sign of a reachable replica. A follower
that knows a leader redirects instead, so the exit status was 1, on which a script would not repeat the command.

**Test.** `test_followers_answer_reads_without_etcd_and_with_a_silent_leader`.
