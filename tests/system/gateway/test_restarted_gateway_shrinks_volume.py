"""A restarted gateway ignores the volume's old size in a config replica that is partitioned."""
import subprocess
import time

import pytest

from harness import BLOCK_SIZE, CATENA_BINARY, HELD_REQUEST_TIMEOUT, IO_TIMEOUT, require_condition
from packet_filter import list_hosts, start_partition

REPLICA_GROUP_ID = 4242
GROWN_OFFSET = 24 << 20


def stop_process(process):
    process.terminate()
    process.wait(IO_TIMEOUT)


def restart_with_group(cluster, node_id):
    """A replica's etcd client binds no source address, so the filter matches its group id."""
    cluster.stop(node_id)
    process = subprocess.Popen(
        [CATENA_BINARY, "config", "--config", cluster.get_node(node_id)["config_file"]],
        group=REPLICA_GROUP_ID, stderr=subprocess.DEVNULL)
    cluster.exit_stack.callback(stop_process, process)
    require_condition(cluster.wait_for_health(), f"not healthy after the restart of {node_id}")


def partition_config_host(cluster):
    """Cuts config-3 from the other two config hosts.

    etcd binds no source address either, so etcd-3 is stopped instead of filtered.
    """
    cluster.stop("etcd-3")
    other_hosts = list_hosts(cluster, "config-1", "config-2")
    start_partition(list_hosts(cluster, "config-3"), other_hosts)
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""
        table inet partition {{
          chain output {{
            type filter hook output priority 0;
            meta skgid {REPLICA_GROUP_ID} ip daddr {{{",".join(other_hosts)}}} drop
          }}
        }}""")
    time.sleep(3)  # The windows of the established connections fill.


@pytest.mark.parametrize("operation", ["read", "write"])
@pytest.mark.parametrize("is_replica_stale", [True, False], ids=["trigger", "control"])
def test_vm_uses_grown_volume_after_gateway_restart(cluster, is_replica_stale,
                                                    operation):
    """config-3 is partitioned before the resize, or after it in the control. gateway-1 then
    restarts on the side of config-3, and still reaches the storage servers."""
    cluster.run_command("volume", "create", "v", "--size", "16M")
    restart_with_group(cluster, "config-3")
    if is_replica_stale:
        partition_config_host(cluster)
    cluster.run_command("volume", "resize", "v", "--size", "32M")
    time.sleep(2)
    if not is_replica_stale:
        partition_config_host(cluster)
    machine = cluster.start_vm("v")
    machine.send_command(f"write -P 78 {GROWN_OFFSET} {BLOCK_SIZE}")
    require_condition(machine.wait_for_write(IO_TIMEOUT), f"output={machine.output!r}")

    cluster.stop("gateway-1")
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "config-1", "config-2"))
    cluster.start("gateway-1")
    time.sleep(10)
    machine.send_command(f"{operation} -P 78 {GROWN_OFFSET} {BLOCK_SIZE}")
    machine.wait_for_prompt(HELD_REQUEST_TIMEOUT)  # Holding the request is correct too.
    time.sleep(1)
    print(f"output={machine.output!r}")
    assert machine.process.poll() is None and "fail" not in machine.output
