# A retired host kept its directory

**Found by** an independent tester of the tools (a model).

**How it showed.** The manual's restart loop iterates over `hosts/`, and ends at the first host that it cannot reach.

**Cause.** `init` removed only the directories of the nodes.

**Fix.** It also removes the host's, if that is empty.

**Tests.** `test_hosts_directory_lists_only_current_hosts`.
