"""Open bugs: clients whose past the gateway cannot see in their process."""
import contextlib

import pytest

from harness import IO_TIMEOUT
from ownership_support import (PausedQemu, create_volume, get_address, get_arguments, make_server,
                               start_reader, start_writer)
from socket_proxy import SocketProxy

pytestmark = pytest.mark.open_bug


@pytest.fixture(autouse=True)
def volume(cluster):
    create_volume(cluster)


def test_target_of_a_second_start_is_outdated_by_a_first_start_that_had_only_read(cluster):
    """The volume has no owner. The target connects and waits like one of the first start."""
    first_machine = start_reader(cluster)
    source = PausedQemu(cluster, get_arguments(cluster))
    source.read_block()
    target = cluster.start_qemu(get_arguments(cluster))
    has_migrated = source.migrate_machine() == "completed"
    first_machine.write_block("N")
    first_machine.quit_process()

    assert not (has_migrated and target.try_write("X", IO_TIMEOUT))


def test_machines_behind_one_proxy_do_not_write_together(cluster):
    proxy = cluster.exit_stack.enter_context(
        contextlib.closing(SocketProxy(get_address(cluster, "tcp"))))
    server = make_server(f"127.0.0.1:{proxy.port}")
    owner = start_writer(cluster, "O", server=server)
    second_vm = start_reader(cluster, server=server)
    owner.write_block("N")

    assert not second_vm.try_write("X", IO_TIMEOUT)
