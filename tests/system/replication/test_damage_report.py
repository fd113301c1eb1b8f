"""`status` and `volume show` report no block as lost while a reachable member holds it intact."""
import time

import pytest
from harness import BLOCK_SIZE, make_block, require_condition, wait_until

BLOCK_COUNT = 8


def damage_blocks(cluster, server, character):
    """Inverts one byte of every block of `character` in the store of the stopped `server`."""
    with open(cluster.get_store_path(server), "r+b") as file:
        content = file.read()
        offsets = [offset for offset in range(0, len(content), BLOCK_SIZE)
                   if content[offset:offset + BLOCK_SIZE] == make_block(character)]
        for offset in offsets[-BLOCK_COUNT:]:  # Earlier matches are inline copies in the log.
            file.seek(offset)
            file.write(b"\xff")
    require_condition(len(offsets) >= BLOCK_COUNT, f"found only offsets={offsets}")


def list_member_states(cluster):
    return sorted(member["state"] for member in cluster.run_json("volume", "show", "v")["chain"]
                  if member["reachable"])


@pytest.mark.parametrize("misses_write", [False, True], ids=["control", "others_missed_one_write"])
def test_block_with_two_intact_copies_is_not_reported_as_lost(start_cluster, misses_write):
    cluster = start_cluster(server_count=4)
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    client.write_data(make_block("a") * BLOCK_COUNT, 0)
    survivor, *others = cluster.get_chain("v")
    time.sleep(2)
    cluster.run_command("recovery", "pause")
    cluster.kill(survivor)
    damage_blocks(cluster, survivor, "a")
    cluster.start(survivor)
    require_condition(cluster.wait_for_health(), "the restarted server did not rejoin")

    cluster.kill(*others)
    if misses_write:
        client.write_data(make_block("b"), 100)
    # The survivor finds the damage. The client gives up on the read, which waits correctly.
    reader = cluster.start_vm("v", "gateway-2")
    if misses_write:
        require_condition(reader.read_character(timeout=4) is None, "the read did not wait")
    reader.kill_process()
    cluster.kill("gateway-2")
    time.sleep(3)
    cluster.start(*others)
    require_condition(wait_until(lambda: len(list_member_states(cluster)) >= 3, 30), "no rejoin")
    time.sleep(10)

    lost_ranges = cluster.run_json("volume", "show", "v")["lost_ranges"]
    status = cluster.run_process("status").stdout
    require_condition(client.read_data(0, BLOCK_COUNT) == make_block("a") * BLOCK_COUNT,
                      "the blocks are really unreadable")
    assert lost_ranges == [] and "read as EIO" not in status, f"{lost_ranges=}\n{status}"
