"""A machine that has only read beside the owner does not pass its memory to a new client while that
owner may still write."""
import concurrent.futures

import nbd
import pytest

from harness import HEAL_TIMEOUT, IO_TIMEOUT, require_condition
from ownership_support import (PausedQemu, create_volume, get_arguments, restart_gateway,
                               start_writer)

# A flush that is not held has its reply within this time, unless the machine is overloaded.
REPLY_SECONDS = 1


@pytest.fixture
def owner(cluster):
    create_volume(cluster)
    return start_writer(cluster, "O")


def connect_reader(cluster):
    client = cluster.connect_client("v", "gateway-2")
    require_condition(client.read_data(0), "the read failed")
    return client


def test_target_of_a_second_start_does_not_overwrite_the_owners_later_write(cluster, owner):
    source = PausedQemu(cluster, get_arguments(cluster))
    source.read_block()
    target = cluster.start_qemu(get_arguments(cluster))
    with concurrent.futures.ThreadPoolExecutor() as executor:
        migration = executor.submit(source.migrate_machine)
        concurrent.futures.wait([migration], REPLY_SECONDS)
        owner.write_block("N")
        owner.quit_process()

    assert not (migration.result() == "completed" and target.try_write("X", IO_TIMEOUT))


@pytest.mark.parametrize("event", ["owner_writes", "owner_quits", "handover"])
def test_held_flush_ends(cluster, owner, event):
    client = connect_reader(cluster)
    cluster.start_vm("v")
    cookie = client.handle.aio_flush()
    assert not client.wait_for_reply(cookie, REPLY_SECONDS)

    if event == "owner_writes":
        owner.write_block("N")
        with pytest.raises(nbd.Error, match="EPERM"):
            client.wait_for_reply(cookie, HEAL_TIMEOUT)
        return
    if event == "owner_quits":
        owner.quit_process()
    else:
        cluster.run_command("volume", "handover", "v", "gateway-2")
    assert client.wait_for_reply(cookie, HEAL_TIMEOUT)


@pytest.mark.parametrize("fault", ["head_crash", "gateway_restart"])
def test_flush_stays_held_after_a_fault(cluster, owner, fault):
    client = connect_reader(cluster)
    cluster.start_vm("v")
    if fault == "head_crash":
        cluster.kill(cluster.get_chain("v")[0])
    else:
        restart_gateway(cluster)
    require_condition(owner.read_character() == "O", "the owner's read failed")
    require_condition(client.read_data(0), "the read failed")
    cookie = client.handle.aio_flush()
    assert not client.wait_for_reply(cookie, REPLY_SECONDS)

    owner.write_block("N")

    with pytest.raises(nbd.Error, match="EPERM"):
        client.wait_for_reply(cookie, HEAL_TIMEOUT)
