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

## Another first argument

An independent tester of the fixes (a model) found that a daemon with another first argument, such as the full path of the same program, was still taken for
the fork, because it looked like one that has set a title. But a title changes the size only by overwriting the last byte of the arguments, and the kernel then shows
one string. Two command lines of different sizes that both have several arguments are therefore unrelated. Comparing only the file names of the first arguments
would have failed for a title that ends in the program's path. The test is `test_daemon_with_other_first_argument.py`.

## Why the same size stays open

| Evidence that any user may read | Why it proves nothing |
|---|---|
| The daemon was an orphan while the client still ran | So is the fork of a parent that waits until its daemon is ready, as `qemu -daemonize` does. |
| The connection closed when the client exited | A daemon may close the sockets that it has inherited, and keep what it has read. |
| The client was killed | The exit code in `/proc/PID/stat` needs the right to trace, and the parent reaps it at once. |
| The client's list of children | A fork and the exit of an intermediate process fit between two polls, and a gateway that is down does not poll. |

Each would turn a refusal that a restart ends into a write from outdated memory. `CAP_SYS_PTRACE` would make the recognition exact, and would let the gateway read the memory of every machine.
