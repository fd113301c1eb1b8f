"""`status` and `volume explain` call a volume available whose next request waits without limit.

Promise (docs/exclusions.md, "Open successors"; docs/guarantees.md, Limits): if all members of an
open successor fail, the volume waits for one of them, "even if it was idle and the excluded members
have returned. `catena volume explain` names them."

A survivor and its temporary member crash 0.3 s after a mass outage, and the excluded members
return. The idle volume is reported as degraded with two copies, no volume counts as unavailable,
and the temporary member is not named. Its first request then hangs.

Cause: `predict_missing_witness` (src/config/chains/witness_wait.cc) returns nothing as soon as one
member has not restarted, without asking `find_freshness_limit` whether that member is a witness.
"""
import signal
import time

import pytest

from exclusion_support import (EXCLUDED_SERVERS, find_volume, get_process_ids, get_temporary_server,
                               open_exclusion, send_signal, start_large_zone)
from harness import make_block
from metadata_support import require_server_count

SETTLING_TIME = 10
WRITE_TIMEOUT = 15


@pytest.mark.open_bug("open_successor")
@pytest.mark.parametrize("crash_delay", [0.3, 5], ids=["open_successor", "control_closed"])
def test_idle_volume_is_reported_if_its_next_request_would_wait(start_cluster, crash_delay):
    cluster = start_large_zone(start_cluster)
    volume, (survivor,) = find_volume(cluster, excluded_count=2)
    temporary_server = get_temporary_server(survivor)
    client = cluster.connect_client(volume)
    client.write_blocks("A", 0, 4)
    process_ids = get_process_ids(cluster)

    open_exclusion(cluster, lambda: send_signal(process_ids, EXCLUDED_SERVERS, signal.SIGSTOP))
    time.sleep(crash_delay)
    send_signal(process_ids, [survivor, temporary_server], signal.SIGKILL)
    send_signal(process_ids, EXCLUDED_SERVERS, signal.SIGCONT)
    require_server_count(cluster, 3)
    time.sleep(SETTLING_TIME)
    explanation = cluster.explain_volume(volume)
    status = cluster.run_process("status").stdout

    is_served = client.wait_for_reply(client.start_write(make_block("B"), 0), WRITE_TIMEOUT)

    assert is_served or ("unavailable" in explanation and temporary_server in explanation), (
        f"the write waits for {survivor} or {temporary_server}, but before it the reports were:\n"
        f"{explanation}{status}and now are:\n{cluster.explain_volume(volume)}")
