"""`server remove` gives up the only copy of an acknowledged write without `--force`.

Promises (docs/runbook.md, CatenaVolumesUnavailable; docs/lost-writes.md): `server remove` "refuses
to give up the last copy of any write without `--force`", and needs `--accept-loss` if a volume
would be left with unproven members and no other server to wait for.

Under an exclusion, a lone survivor and its temporary member acknowledge a write while the config
service restarts. The survivor then loses its disk, and the temporary member is down. The leader
knows that the volume waits for that server, and `volume explain` says so. Yet `server remove` of it
succeeds with neither option. In the control the leader has adopted the successor, and refuses.

Cause: `list_unproven_volumes` (src/config/chains/witness_wait.cc) and the checks in `remove_server`
(src/config/api/admin_servers.cc) visit only the server's recorded inventory and count only recorded
members. The temporary member of an open successor is in neither. For the same reason
`--accept-loss` does not resume such a volume.
"""
import re
import shutil
import signal
import time

import pytest

from exclusion_support import get_process_ids, open_exclusion, send_signal, start_large_zone
from harness import CONFIG_NODES, HEAL_TIMEOUT, SetupError, require_condition, wait_until
from metadata_support import require_server_count

SERVER_COUNT = 7
SERVERS = [f"storage-{number}" for number in range(1, SERVER_COUNT + 1)]


def choose_roles(cluster):
    """Returns a volume, three servers to exclude, the volume's survivor and its temporary member.
    The last two form no other successor, as is usual in a large zone."""
    chains = {frozenset(member["server"] for member in volume["chain"]): volume["name"]
              for volume in cluster.run_json("volume", "list")}
    for chain, volume in chains.items():
        for survivor in sorted(chain):
            for third_server in sorted(set(SERVERS) - chain):
                excluded = (chain - {survivor}) | {third_server}
                participants = sorted(set(SERVERS) - excluded)
                temporary = participants[(participants.index(survivor) + 2) % len(participants)]
                # Such a volume would wait too, and is in the temporary member's inventory.
                if not any(temporary in other and other - excluded <= {survivor, temporary}
                           for other in chains):
                    return volume, excluded, survivor, temporary
    raise SetupError(f"every survivor shares a chain with its temporary member: {list(chains)}")


@pytest.mark.open_bug("open_successor")
@pytest.mark.parametrize("is_adopted", [False, True], ids=["open_successor", "control_adopted"])
def test_remove_needs_an_option_for_the_only_copy_of_a_write(start_cluster, is_adopted):
    cluster = start_large_zone(start_cluster, SERVER_COUNT)
    volume, excluded, survivor, temporary = choose_roles(cluster)
    client = cluster.connect_client(volume)
    client.write_blocks("A", 0, 1)
    process_ids = get_process_ids(cluster)
    config_replicas = CONFIG_NODES[:3]

    open_exclusion(cluster, lambda: send_signal(process_ids, excluded, signal.SIGSTOP),
                   SERVER_COUNT - len(excluded))
    time.sleep(0.3)
    if not is_adopted:
        cluster.kill(*config_replicas)
    client.write_blocks("B", 0, 1)
    if is_adopted:
        require_condition(wait_until(lambda: temporary in cluster.get_chain(volume), HEAL_TIMEOUT),
                          f"{temporary} is not the temporary member")
        time.sleep(3)
    cluster.kill(survivor, temporary)
    shutil.rmtree(cluster.get_store_path(survivor).parent)
    send_signal(process_ids, excluded, signal.SIGCONT)
    cluster.start(survivor, *([] if is_adopted else config_replicas))
    require_server_count(cluster, SERVER_COUNT - 1)
    reason = re.compile(f"Reason: .*{temporary}")
    require_condition(
        wait_until(lambda: reason.search(cluster.explain_volume(volume)), HEAL_TIMEOUT),
        cluster.explain_volume(volume))
    explanation = cluster.explain_volume(volume)

    is_removed = cluster.try_command("server", "remove", temporary)

    assert not is_removed, (f"{temporary} had the only copy of the last write, and was removed "
                            f"without an option:\n{explanation}{cluster.explain_volume(volume)}")
