"""A volume's write position never comes from a member that an open successor has left behind."""
import signal
import time

import pytest

from admin_api import AdminApi
from exclusion_support import (EXCLUDED_SERVERS, SERVERS, find_volume, get_process_ids,
                               open_exclusion, send_signal, start_large_zone)
from harness import BLOCK_SIZE, HEAL_TIMEOUT, require_condition, wait_until
from metadata_support import require_server_count
from packet_filter import list_hosts, start_partition

WRITE_COUNT = 10


@pytest.mark.parametrize("is_adopted", [False, True], ids=["open_successor", "control_adopted"])
def test_position_includes_acknowledged_writes(start_cluster, is_adopted):
    cluster = start_large_zone(start_cluster)
    volume, survivors = find_volume(cluster, excluded_count=1)
    client = cluster.connect_client(volume)
    client.write_blocks("A", 0, 1)
    process_ids = get_process_ids(cluster)
    isolated_hosts = list_hosts(cluster, "gateway-1", *survivors)
    other_hosts = list_hosts(cluster, "config", "gateway-2", *(set(SERVERS) - set(survivors)))

    open_exclusion(cluster, lambda: send_signal(process_ids, EXCLUDED_SERVERS, signal.SIGSTOP))
    time.sleep(0.3)
    if is_adopted:
        client.write_blocks("A", 0, 1)
        require_condition(wait_until(lambda: cluster.get_chain(volume) == survivors, HEAL_TIMEOUT),
                          "the leader has not adopted the successor")
    start_partition(isolated_hosts, other_hosts)
    client.write_blocks("B", 0, WRITE_COUNT)
    send_signal(process_ids, EXCLUDED_SERVERS, signal.SIGCONT)
    time.sleep(3)
    require_server_count(cluster, len(SERVERS) - len(survivors))

    response = AdminApi(cluster).send("GET", f"/v1/volumes/{volume}/position")

    assert (response.status != 200
            or response.parse_json()["written_bytes"] > WRITE_COUNT * BLOCK_SIZE), response.text
