"""A stale config follower must not replace the chain that a restarted gateway has saved."""
import time

from packet_filter import list_hosts, start_partition
from test_restarted_gateway_shrinks_volume import partition_config_host, restart_with_group


def test_restart_beside_stale_follower(start_cluster):
    cluster = start_cluster(server_count=6)
    cluster.run_command("volume", "create", "v", "--size", "16M")
    machine = cluster.start_vm("v")
    machine.write_block("A")
    restart_with_group(cluster, "config-3")
    partition_config_host(cluster)
    for server in cluster.get_chain("v"):
        cluster.run_command("server", "drain", server, "--wait")
    time.sleep(1)
    machine.write_block("B")
    time.sleep(2)
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "config-1", "config-2"))
    time.sleep(3)
    machine.write_block("C")
    cluster.stop("gateway-1")
    cluster.start("gateway-1")
    time.sleep(8)
    assert machine.try_write("D", 20), f"output={machine.output!r}"
