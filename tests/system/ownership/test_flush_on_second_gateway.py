"""An outdated machine cannot be migrated, also after it has reconnected to another gateway of its
host."""
import pytest

from ownership_support import (PausedQemu, create_volume, get_arguments, restart_gateway,
                               take_over_volume, wait_for_owner)


@pytest.mark.parametrize("gateway", ["gateway-2", "gateway-1"], ids=["second_gateway", "control"])
def test_outdated_machine_does_not_migrate_after_a_reconnect(cluster, gateway):
    """The link stands for gateway.nbd_socket_link, which leads to one gateway of the host."""
    create_volume(cluster)
    link = cluster.directory / "nbd.sock"
    link.symlink_to(cluster.get_node("gateway-1")["nbd_socket"])
    arguments = get_arguments(cluster, server={"type": "unix", "path": str(link)})
    source = PausedQemu(cluster, arguments)
    source.write_block("O")
    take_over_volume(cluster, "N").quit_process()
    wait_for_owner(cluster, None)

    link.unlink()
    link.symlink_to(cluster.get_node(gateway)["nbd_socket"])
    restart_gateway(cluster)
    target = cluster.start_vm("v", "gateway-2")
    status = source.migrate_machine()

    has_written = status == "completed" and target.try_write("X")
    assert (status, has_written) == ("failed", False)
