# `init` removed the nodes of a mistyped host

**How it showed.** A typo in a host's name deleted that host's generated files without a word. A replaced disk's new path became a new server beside a missing one.

**Cause.** A node that the inventory lacked counted as retired.

**Fix.** `init` computes its plan first, and writes nothing unless `--remove` names each missing node. A prompt was rejected, because `init` runs in scripts.
`--new-device` keeps a server's id. Inferring that from one removed and one added path would turn "retire one disk, add another" into a blank disk under a removed id.

**Tests.** `test_typo_is_refused_and_dry_run_prints_the_plan`, and `DeploymentTest`.
