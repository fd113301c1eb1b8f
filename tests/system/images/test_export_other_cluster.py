"""`volume export` on a host whose gateway belongs to another cluster."""
import subprocess

import pytest

from harness import COMMAND_TIMEOUT, Cluster
from test_init_again import Deployment


def start_deployment(cluster, gateway_data_directory, character):
    """Starts a cluster whose volume vm1 is filled with `character`. Its gateway-1 is configured
    with `gateway_data_directory` and is not started."""
    cluster.directory.mkdir()
    deployment = Deployment(cluster)
    deployment.set_host("remote", f'gateways = 1\ndata_directory = "{gateway_data_directory}"')
    deployment.set_host("other", "gateways = 1")
    del deployment.keys_by_host["remote"]
    deployment.start_hosts(server_count=3)
    cluster.run_command("volume", "create", "vm1", "--size", "1M")
    socket_path = deployment.get_machine_directory("other") / "data/gateway-2/nbd.sock"
    subprocess.run(["qemu-io", "-f", "raw", "-c", f"write -q -P {ord(character)} 0 1M",
                    f"nbd+unix:///vm1?socket={socket_path}"], check=True, timeout=COMMAND_TIMEOUT)
    return deployment


@pytest.mark.parametrize("local_name", ["y", "x"], ids=["other_cluster", "control_own_cluster"])
def test_export_reads_volume_of_named_cluster(empty_cluster, tmp_path, local_name):
    """Every deployment has the same default socket paths, and a pinned name has no cluster id."""
    default_directory = empty_cluster.directory / "var-lib-catena"
    deployments = {
        name: start_deployment(Cluster(empty_cluster.directory / name, empty_cluster.exit_stack),
                               default_directory, name) for name in "xy"}
    assert deployments[local_name].try_start_host("remote").returncode == 0

    path = tmp_path / "vm1.raw"
    if deployments["x"].cluster.try_command("volume", "export", "vm1", path):
        assert path.read_bytes()[:1] == b"x", "the image is the volume of cluster y"
