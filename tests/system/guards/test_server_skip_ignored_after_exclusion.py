"""`server skip` resumes no volume if the zone lost its power in two steps, under a second apart.

Promise (docs/cli.md, docs/runbook.md, "After a power loss"): `server skip` resumes each volume that
waits only for those servers and has two fresh members, and lists the other waiting volumes.

Two racks fall silent, so the leader commits an exclusion, and the rest of the zone fails 0.3 s
later. All servers but one return with their current disks. `status` advises `server skip`, which
succeeds, counts the volumes as resumable and lists none as blocked. Their requests wait for ever.

Cause: `list_missing_successor_members` (src/config/chains/exclusion.cc) ignores `is_skipped`, so
`start_change` limits every witness to STALE. `survey_witnesses`, from which the advice and the
report come, calls `find_freshness_limit` with awaits_missing_members=false and predicts success.
"""
import signal
import time

import pytest

from exclusion_support import (EXCLUDED_SERVERS, SERVERS, find_volume, get_process_ids,
                               open_exclusion, send_signal, start_large_zone)
from harness import CONFIG_NODES, HEAL_TIMEOUT, make_block, require_condition, wait_until
from metadata_support import fill_volume, require_status, wait_for_stamps

RESUME_TIMEOUT = 20


@pytest.mark.open_bug("staggered")
@pytest.mark.parametrize("is_staggered", [True, False], ids=["staggered", "control_simultaneous"])
def test_skip_resumes_the_volumes_that_it_reports_as_resumable(start_cluster, is_staggered):
    cluster = start_large_zone(start_cluster)
    volume, (missing_server, _) = find_volume(cluster, excluded_count=1)
    fill_volume(cluster, volume, "A")
    client = cluster.connect_client(volume)
    require_condition(client.read_data(0), "the first read failed")
    process_ids = get_process_ids(cluster)

    # A host without power closes no connection, so each process is stopped before it is killed.
    if is_staggered:
        open_exclusion(cluster, lambda: send_signal(process_ids, EXCLUDED_SERVERS, signal.SIGSTOP))
        time.sleep(0.3)
    else:
        wait_for_stamps(cluster)
    send_signal(process_ids, [*CONFIG_NODES, *SERVERS], signal.SIGSTOP)
    cluster.kill(*CONFIG_NODES, *SERVERS)
    cluster.start(*CONFIG_NODES, *(set(SERVERS) - {missing_server}))
    require_status(cluster, lambda status: (status["servers"]["up"],
                                            status["servers"]["unreachable"]) == (4, 1),
                   "one server is missing")
    command = f"catena server skip {missing_server}"
    require_condition(wait_until(lambda: command in cluster.run_process("status").stdout,
                                 HEAL_TIMEOUT), "status does not advise the skip")

    report = cluster.run_json("server", "skip", missing_server)
    cookie = client.start_write(make_block("B"), 0)
    has_resumed = client.wait_for_reply(cookie, RESUME_TIMEOUT)

    assert has_resumed, (
        f"{volume} still waits {RESUME_TIMEOUT} s after a skip with "
        f"resumable_count={report['resumable_count']} blocked_count={report['blocked_count']}\n"
        + cluster.explain_volume(volume) + cluster.run_process("status").stdout)
