"""A merge whose chain has 8 members still admits the holders that it needs."""
import pytest
from harness import BLOCK_SIZE, IO_TIMEOUT, require_condition, wait_until

VOLUME = "v"
BASE_BLOCK_COUNT = 64  # Written while the volume has three full members.


def make_content(first_block, block_count=1):
    return b"".join(f"block {block:09d} ".encode() * (BLOCK_SIZE // 16)
                    for block in range(first_block, first_block + block_count))


def write_through_temporary_members(cluster, temporary_count):
    """Stops two members, and writes one block through each of `temporary_count` temporary members.
    Each of them but the last restarts once.

    Returns the client, the only full member, the two stopped members and the written block count.
    """
    cluster.run_command("volume", "create", VOLUME, "--size", "4M")
    survivor, *absent_servers = cluster.get_chain(VOLUME)
    client = cluster.connect_client(VOLUME)
    client.write_data(make_content(0, BASE_BLOCK_COUNT), 0)
    cluster.kill(*absent_servers)
    block_count, temporaries = BASE_BLOCK_COUNT, []
    while len(set(temporaries)) < temporary_count:
        if temporaries:
            cluster.kill(temporaries[-1])
        client.write_data(make_content(block_count), block_count)
        block_count += 1
        if temporaries:
            cluster.start(temporaries[-1])
        chain = cluster.get_chain(VOLUME)
        require_condition(len(chain) == 2 and chain[0] == survivor, f"unexpected chain={chain}")
        temporaries.append(chain[1])
    return client, survivor, absent_servers, block_count


def describe_volume(cluster):
    return cluster.run_command("volume", "show", VOLUME) + cluster.explain_volume(VOLUME)


def check_content(cluster, client, block_count):
    """If the read is held, also reports the result of the salvage that `volume explain` advises."""
    content = client.read_data(0, block_count)
    if content is None:
        report = describe_volume(cluster)
        salvage = cluster.run_process("volume", "salvage", VOLUME, "--accept-loss", "--force")
        content = client.read_data(0, block_count)
        lost_block_count = content and sum(
            content[block * BLOCK_SIZE:(block + 1) * BLOCK_SIZE] != make_content(block)
            for block in range(block_count))
        raise AssertionError(
            f"no read reply in {IO_TIMEOUT} s:\n{report}{salvage.stdout}{salvage.stderr}"
            f"after the salvage: lost_block_count={lost_block_count} of {block_count}")
    assert content == make_content(0, block_count)


@pytest.mark.parametrize("temporary_count", [7, 8], ids=["control", "8_temporary_members"])
def test_volume_resumes_when_every_server_has_returned(start_cluster, temporary_count):
    """No disk is lost. The full member restarts, and all servers run afterwards."""
    cluster = start_cluster(server_count=12, capacity="16M", settings=["max_poll_duration=0"])
    client, survivor, absent_servers, block_count = write_through_temporary_members(
        cluster, temporary_count)
    cluster.kill(survivor)
    require_condition(wait_until(lambda: len(cluster.get_chain(VOLUME)) == temporary_count, 30),
                      f"the temporary members were not merged:\n{describe_volume(cluster)}")
    cluster.start(survivor, *absent_servers)

    check_content(cluster, client, block_count)
    assert cluster.wait_for_health(), describe_volume(cluster)


@pytest.mark.parametrize("temporary_count", [6, 9], ids=["control", "9_temporary_members"])
def test_writes_survive_loss_of_full_member(start_cluster, temporary_count):
    """One server is lost. The others run, and together hold every acknowledged write."""
    cluster = start_cluster(server_count=12, capacity="16M", settings=["max_poll_duration=0"])
    client, survivor, absent_servers, block_count = write_through_temporary_members(
        cluster, temporary_count)
    cluster.kill(survivor)
    cluster.start(*absent_servers)
    cluster.run_command("server", "remove", survivor, "--force")

    check_content(cluster, client, block_count)
