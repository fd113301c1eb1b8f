"""`volume delete` without `--force` deletes a volume that a client writes on its open successor.

Promise (docs/cli.md): `volume delete` needs `--force` with a client or owner, a possible client on
an unreachable gateway, or members that have not reported.

A mass outage opens an exclusion. 0.3 s later a partition separates a gateway and the volume's two
survivors from the config service, and the excluded member returns on the config service's side. A
client starts on that gateway and writes. The deletion succeeds, and its data is gone. In the
control the leader has adopted the successor before the partition, and refuses.

Cause: `is_owner_known` (src/config/chains/attachments.cc) trusts any reachable member of the
recorded epoch. While a successor is open, an excluded member knows nothing of its clients.
"""
import signal
import time

import pytest

from exclusion_support import (EXCLUDED_SERVERS, SERVERS, find_volume, get_process_ids,
                               open_exclusion, send_signal, start_large_zone)
from harness import HEAL_TIMEOUT, require_condition, wait_until
from metadata_support import fill_volume, read_characters
from packet_filter import list_hosts, start_partition


@pytest.mark.open_bug("open_successor")
@pytest.mark.parametrize("is_adopted", [False, True], ids=["open_successor", "control_adopted"])
def test_delete_needs_force_while_a_client_writes(start_cluster, is_adopted):
    cluster = start_large_zone(start_cluster)
    volume, survivors = find_volume(cluster, excluded_count=1)
    arguments = cluster.get_qemu_arguments(volume)
    fill_volume(cluster, volume, "A")
    process_ids = get_process_ids(cluster)
    isolated_hosts = list_hosts(cluster, "gateway-1", *survivors)
    other_hosts = list_hosts(cluster, "config", "gateway-2", *(set(SERVERS) - set(survivors)))

    open_exclusion(cluster, lambda: send_signal(process_ids, EXCLUDED_SERVERS, signal.SIGSTOP))
    time.sleep(0.3)
    if is_adopted:
        read_characters(cluster, volume)
        require_condition(wait_until(lambda: cluster.get_chain(volume) == survivors, HEAL_TIMEOUT),
                          "the leader has not adopted the successor")
    start_partition(isolated_hosts, other_hosts)
    machine = cluster.start_qemu(arguments)
    machine.write_block("B")
    send_signal(process_ids, EXCLUDED_SERVERS, signal.SIGCONT)
    require_condition(wait_until(
        lambda: [server["state"] for server in cluster.run_json("server", "list")].count("up") == 3,
        HEAL_TIMEOUT), "the excluded servers have not returned")
    time.sleep(5)
    machine.write_block("C")

    assert not cluster.try_command("volume", "delete", volume), f"{volume} has a writing client"
