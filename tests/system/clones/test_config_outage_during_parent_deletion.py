"""A config outage that begins during an unforced deletion of a parent does not stop its clones.

One command deletes the parent p0 and the volume p1, whose servers the leader does not hear. It
closes both at once, and then waits 2 s for the servers of p1.
"""
import contextlib
import itertools
import subprocess

from clone_support import PARENT_BLOCK
from harness import CONFIG_NODES, require_condition
from metadata_support import require_server_count, wait_for_stamps
from packet_filter import list_hosts, start_partition

BLOCKS = [0, 700]  # Far apart, so that the gateway's cache has only the first.


def create_volumes_with_disjoint_chains(cluster):
    chains = {}
    for number in range(100):
        cluster.run_command("volume", "create", f"v{number}", "--size", "8M")
        chains[f"v{number}"] = set(cluster.get_chain(f"v{number}"))
        for first, second in itertools.combinations(chains, 2):
            if chains[first].isdisjoint(chains[second]):
                cluster.run_command("volume", "rename", first, "p0")
                cluster.run_command("volume", "rename", second, "p1")
                return
    require_condition(False, "all chains overlap")


def test_clone_reads_its_closed_parent(start_cluster):
    cluster = start_cluster(server_count=6)
    create_volumes_with_disjoint_chains(cluster)
    writer = cluster.connect_client("p0")
    for block in BLOCKS:
        writer.write_data(PARENT_BLOCK, block)
    writer.close_connection()
    cluster.run_command("snapshot", "create", "p0@base")
    cluster.run_command("volume", "clone", "p0@base", "clone")
    reader = cluster.connect_client("clone")
    require_condition(reader.read_data(BLOCKS[0]) == PARENT_BLOCK, "the clone is unreadable")
    wait_for_stamps(cluster)
    start_partition(list_hosts(cluster, *cluster.get_chain("p1")), list_hosts(cluster, "config"))
    require_server_count(cluster, 3)

    with contextlib.suppress(subprocess.TimeoutExpired):
        cluster.run_process("volume", "delete", "p", "--count", 2, timeout=1.5)
    cluster.kill(*CONFIG_NODES)

    assert reader.read_data(BLOCKS[1]) == PARENT_BLOCK
