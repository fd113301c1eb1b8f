"""A pending delete order is withdrawn when the members report damage, or a copy is lost."""
import mmap
import os
import time

import nbd
import pytest

from harness import BLOCK_SIZE, HEAL_TIMEOUT, require_condition, wait_until

DAMAGED_BLOCK = 5


def damage_data_block(cluster, server, block):
    """Changes one bit in every stored copy of the content `block`."""
    with open(cluster.get_store_path(server), "r+b") as file, mmap.mmap(file.fileno(), 0) as store:
        require_condition(store.find(block) >= 0, f"{server} does not contain the block")
        while (offset := store.find(block, 0)) >= 0:
            store[offset] ^= 1


def count_full_members(cluster):
    chain = cluster.run_json("volume", "show", "v")["chain"]
    return sum(member["state"] == "full" and member["reachable"] for member in chain)


@pytest.mark.parametrize("is_replaced", [True, False], ids=["replaced", "control_not_replaced"])
def test_returning_former_member_supplies_damaged_block(start_cluster, is_replaced):
    """The tail is down for longer than replace_delay. A block is then damaged on every member, and
    a read reports that. The former tail returns with an intact and current copy of that block."""
    cluster = start_cluster(server_count=4,
                            settings=[f"recovery.replace_delay={'2s' if is_replaced else '1h'}"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    blocks = [os.urandom(BLOCK_SIZE) for _ in range(16)]
    client.write_data(b"".join(blocks), 0)
    time.sleep(1)
    former_member = cluster.get_chain("v")[-1]
    cluster.kill(former_member)
    client.write_data(os.urandom(BLOCK_SIZE), 100)
    if is_replaced:
        require_condition(wait_until(lambda: count_full_members(cluster) == 3, HEAL_TIMEOUT),
                          "the tail was not replaced")
    time.sleep(2)
    for server in cluster.get_chain("v"):
        damage_data_block(cluster, server, blocks[DAMAGED_BLOCK])

    cookie = client.handle.aio_pread(nbd.Buffer(BLOCK_SIZE), DAMAGED_BLOCK * BLOCK_SIZE)
    try:
        early_result = "data" if client.wait_for_reply(cookie, 3) else "held"
    except nbd.Error as error:
        early_result = error.errno
    time.sleep(3)
    early_status = cluster.run_process("status").stdout

    cluster.start(former_member)
    time.sleep(5)
    is_block_correct = cluster.connect_client("v").read_data(DAMAGED_BLOCK) == blocks[DAMAGED_BLOCK]
    assert is_block_correct, (f"the block is lost: early_result={early_result}\n{early_status}\n"
                              f"{cluster.run_process('status').stdout}")


def test_former_member_is_kept_if_it_returns_beside_two_copies(start_cluster):
    """The tail is replaced while it is down, and another member then fails. A block is damaged on
    the two that remain, which no read has found when the former tail returns."""
    cluster = start_cluster(server_count=4, settings=["recovery.replace_delay=2s"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    blocks = [os.urandom(BLOCK_SIZE) for _ in range(16)]
    client.write_data(b"".join(blocks), 0)
    former_member = cluster.get_chain("v")[-1]
    cluster.kill(former_member)
    client.write_data(os.urandom(BLOCK_SIZE), 100)

    def has_delete_order():
        volume = cluster.run_json("volume", "show", "v")
        return (former_member not in [member["server"] for member in volume["chain"]] and
                not volume["retained"])

    require_condition(wait_until(has_delete_order, HEAL_TIMEOUT), "the tail was not replaced")
    cluster.kill(cluster.get_chain("v")[-1])
    client.write_data(os.urandom(BLOCK_SIZE), 100)
    for server in cluster.get_chain("v"):
        damage_data_block(cluster, server, blocks[DAMAGED_BLOCK])

    cluster.start(former_member)
    require_condition(wait_until(lambda: former_member in cluster.get_chain("v"), HEAL_TIMEOUT),
                      "the former tail did not join")
    buffer = nbd.Buffer(BLOCK_SIZE)
    assert client.wait_for_reply(client.handle.aio_pread(buffer, DAMAGED_BLOCK * BLOCK_SIZE),
                                 HEAL_TIMEOUT)
    assert buffer.to_bytearray() == blocks[DAMAGED_BLOCK]
