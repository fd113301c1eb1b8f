"""An outdated exclusion notice stops a healthy chain for the whole of a config outage.

Promise (docs/architecture.md, I7; docs/chain-changes.md): healthy chains serve I/O for as long as
the config service is down. The listed exceptions concern only changes that the leader runs.

Two servers are silent for half a second, and an idle volume has both as members. Meanwhile the
config service fails, and so does a server that holds no replica of the volume. Seconds later all
three members run and are connected, but the volume's next request waits until a leader returns.

Cause: for 10 s after a confirmed notice, `ExclusionClient::try_request_change`
(src/gateway/exclusion_client.cc) requests the successor before it sends a request, although the
excluded members answer again. `ChangeRunner::start_exclusion` (src/chain/change_runner.cc) seals
the survivor without a probe, and has no way back if its temporary member fails or refuses.
"""
import signal
import time

import pytest

from exclusion_support import (EXCLUDED_SERVERS, find_volume, get_process_ids, get_temporary_server,
                               open_exclusion, send_signal, start_large_zone)
from harness import CONFIG_NODES, make_block, require_condition

NOTICE_LIFETIME = 10
WRITE_TIMEOUT = 25


@pytest.mark.open_bug("current_notice")
@pytest.mark.parametrize("idle_seconds", [3, NOTICE_LIFETIME + 2],
                         ids=["current_notice", "control_expired_notice"])
def test_healthy_chain_serves_in_a_config_outage(start_cluster, idle_seconds):
    cluster = start_large_zone(start_cluster)
    volume, (survivor,) = find_volume(cluster, excluded_count=2)
    client = cluster.connect_client(volume)
    client.write_blocks("A", 0, 4)
    other_clients = [cluster.connect_client(f"v{index}") for index in range(100, 110)]
    for other_client in other_clients:
        other_client.write_blocks("A", 0, 4)
    process_ids = get_process_ids(cluster)

    def start_outage():
        send_signal(process_ids, EXCLUDED_SERVERS, signal.SIGSTOP)
        for other_client in other_clients:  # Their stalls confirm the outage.
            other_client.start_write(make_block("C"), 0)

    log_text = open_exclusion(cluster, start_outage)
    require_condition("is_confirmed=true" in log_text, f"the outage is not confirmed: {log_text}")
    time.sleep(0.3)
    send_signal(process_ids, [*CONFIG_NODES, get_temporary_server(survivor)], signal.SIGKILL)
    send_signal(process_ids, EXCLUDED_SERVERS, signal.SIGCONT)
    time.sleep(idle_seconds)

    for block in range(2):  # The first write may overtake the seal.
        assert client.wait_for_reply(client.start_write(make_block("B"), block), WRITE_TIMEOUT), (
            f"no reply within {WRITE_TIMEOUT} s, although all members of {volume} run")
