"""A new client of a recreated volume reads and writes the deleted one, whose successor is open.

Promise (docs/architecture.md, Names): a deleted volume's name is reserved until its chain can no
longer answer, so "an answer from a chain proves that the name still belongs to it", and a new
client never reaches the deleted volume through a gateway's cache.

A mass outage opens an exclusion. 0.3 s later a partition separates a gateway and the volume's two
survivors from the config service, and the excluded member returns on the config service's side. The
survivors continue in a successor that the leader has not adopted. The operator deletes the volume
and creates another of that name. A new client on that gateway then reads the deleted volume's data,
and its acknowledged write never reaches the new volume. In the control the leader has adopted the
successor before the partition, and refuses the name.

Cause: `list_last_members` (src/config/chains/attachments.cc) omits the members that a delegated
change may have dropped, but not those that an open successor has dropped. The excluded member's
confirmation of the deletion therefore releases the name in `Catalog::is_name_released`.
"""
import signal
import subprocess
import time

import pytest

from exclusion_support import (EXCLUDED_SERVERS, SERVERS, find_volume, get_process_ids,
                               open_exclusion, send_signal, start_large_zone)
from harness import HEAL_TIMEOUT, require_condition, wait_until
from metadata_support import read_characters
from packet_filter import end_partition, list_hosts, start_partition


def run_new_client(uri, command):
    """Returns the output of qemu-io, or an empty string if the gateway refuses or holds it."""
    result = subprocess.run(["timeout", "20", "qemu-io", "-f", "raw", "-c", command, uri],
                            capture_output=True, text=True)
    return result.stdout if result.returncode == 0 else ""


@pytest.mark.open_bug("open_successor")
@pytest.mark.parametrize("is_adopted", [False, True], ids=["open_successor", "control_adopted"])
def test_new_client_never_reaches_the_deleted_volume(start_cluster, is_adopted):
    cluster = start_large_zone(start_cluster)
    volume, survivors = find_volume(cluster, excluded_count=1)
    uri = cluster.get_nbd_uri(volume)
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
    send_signal(process_ids, EXCLUDED_SERVERS, signal.SIGCONT)
    client.write_blocks("A", 0, 1)
    client.close_connection()
    require_condition(wait_until(
        lambda: [server["state"] for server in cluster.run_json("server", "list")].count("up") == 3,
        HEAL_TIMEOUT), "the excluded servers have not returned")
    cluster.run_command("volume", "delete", volume, "--force")
    if not cluster.try_command("volume", "create", volume, "--size", "1M"):
        return

    has_read_deleted_data = "read 4096/" in run_new_client(uri, f"read -P {ord('A')} 0 4096")
    is_write_acknowledged = "wrote 4096/" in run_new_client(uri, f"write -P {ord('B')} 0 4096")
    end_partition()
    require_condition(cluster.wait_for_health(), "not healthy after the partition")
    is_write_lost = is_write_acknowledged and read_characters(cluster, volume)[0] != "B"

    assert (has_read_deleted_data, is_write_lost) == (False, False)
