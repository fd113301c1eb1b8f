# An empty metadata store waits for a command

## Problem

An empty store initialized itself. If the config hosts lost their disks while every storage server was down, `volume list`
printed nothing with exit status 0, and a volume "did not exist". A script that creates what is missing would act on that.
The case `lost_with_hosts` of `test_answers_of_rolled_back_store.py` showed it.

The config hosts of that zone hold the same bytes as those of a new one, so no rule on their state can tell the two apart.

## Options

| Option | Why not |
|---|---|
| Wait for one server without a history | A server on a replaced disk has none either |
| Wait for every server of the inventory | The config replicas have no such list, and one late host would block a new zone |
| A flag in the files of `catena init` | The files stay on the host, or are installed again with it. It would be set when the store is lost |
| An operator's command (chosen) | One more step in a new deployment |

## Decisions

- The leader of an empty store has its own phase. It commits nothing, so the store stays empty through elections. Servers
  register, and one with a history still marks the store as rolled back, after which the bootstrap is refused.
- A second bootstrap succeeds and changes nothing. An error would make the repetition after a timeout fail.
- A rebuild used to mark the store as rolled back before it asked the servers. On an empty store that mark would
  have made a refused rebuild block the bootstrap, so it now follows the decision.
- The bootstrap waits for no server. A mistaken one gives the old behavior: the first server that returns reveals the
  loss, and a rebuild restores the volumes.
- `dev up` cannot take "the directory was new" for "bootstrap now", because its first run may fail, for example on a
  port. It writes the file `needs-bootstrap` with the configuration, and deletes it after the bootstrap.

**Tests.** `sim/cluster/bootstrap_test.cc`, `test_new_deployment_serves_nothing_until_the_bootstrap`,
`test_local_cluster_is_not_bootstrapped_again`, and the case above.
