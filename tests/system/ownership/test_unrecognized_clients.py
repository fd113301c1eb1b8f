"""Open bugs: clients whose past the gateway cannot see in their process."""
import contextlib

import pytest

from harness import IO_TIMEOUT
from ownership_support import (create_volume, get_address, get_arguments, make_server,
                               start_reader, start_writer, take_over_volume, wait_for_owner)
from socket_proxy import SocketProxy

pytestmark = pytest.mark.open_bug


@pytest.fixture(autouse=True)
def volume(cluster):
    create_volume(cluster)


def test_migration_target_of_an_outdated_machine_cannot_write(cluster):
    """The target connects, and first uses the disk after its source has exited."""
    source = start_writer(cluster, "O")
    take_over_volume(cluster).quit_process()
    wait_for_owner(cluster, None)
    target = cluster.start_qemu(get_arguments(cluster))
    source.quit_process()

    assert not target.try_write("X", IO_TIMEOUT)


def test_machines_behind_one_proxy_do_not_write_together(cluster):
    proxy = cluster.exit_stack.enter_context(
        contextlib.closing(SocketProxy(get_address(cluster, "tcp"))))
    server = make_server(f"127.0.0.1:{proxy.port}")
    owner = start_writer(cluster, "O", server=server)
    second_vm = start_reader(cluster, server=server)
    owner.write_block("N")

    assert not second_vm.try_write("X", IO_TIMEOUT)
