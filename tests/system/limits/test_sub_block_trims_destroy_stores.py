"""No number of trims within a block above a snapshot fails a store or harms another volume."""
import os
import subprocess
import time

import pytest

from cluster import REPOSITORY, extract_fixture
from harness import (BLOCK_SIZE, CATENA_BINARY, CONFIG_NODES, SetupError, make_block,
                     require_condition, wait_until)

SERVERS = ["storage-1", "storage-2", "storage-3"]
BYSTANDER_BLOCKS = 768  # 3 MiB, on servers of 4 MiB.
TRIM_COUNT = 550_000
TRIM_TIMEOUT = 150


def find_store_failures(cluster):
    return [line for path in sorted(cluster.directory.glob("logs/storage-*.log"))
            for line in path.read_text().splitlines() if "block map area" in line]


def run_trims(cluster, volume, trim_size, failure_count=2):
    """Sends TRIM_COUNT trims at random offsets, or until `failure_count` stores have failed."""
    process = subprocess.Popen(
        ["fio", "--name=trim", "--thread", "--ioengine=nbd", f"--uri={cluster.get_nbd_uri(volume)}",
         "--rw=randtrim", f"--bs={trim_size}", "--iodepth=128", "--size=100G", "--norandommap",
         f"--number_ios={TRIM_COUNT}", "--continue_on_error=all"],
        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        for _ in range(TRIM_TIMEOUT):
            try:
                process.wait(1)
                return
            except subprocess.TimeoutExpired:
                if len(find_store_failures(cluster)) >= failure_count:  # The chain has stopped.
                    time.sleep(2)
                    return
        raise SetupError(f"fio ran for over {TRIM_TIMEOUT} s")
    finally:
        process.kill()
        process.wait()


@pytest.mark.parametrize("has_snapshot, trim_size", [(False, 512), (True, BLOCK_SIZE), (True, 512)],
                         ids=["control_without_snapshot", "control_whole_blocks", "trigger"])
def test_other_volume_survives_trims(start_cluster, has_snapshot, trim_size):
    cluster = start_cluster(capacity="4M")
    cluster.run_command("volume", "create", "bystander", "--size", "16M")
    cluster.run_command("volume", "create", "v", "--size", "100G")
    expected_content = os.urandom(BYSTANDER_BLOCKS * BLOCK_SIZE)
    bystander = cluster.connect_client("bystander")
    bystander.write_data(expected_content, 0)
    if has_snapshot:
        cluster.run_command("snapshot", "create", "v@s")

    run_trims(cluster, "v", trim_size)

    # `status` recommends a restart for a failed store.
    errors = {}
    cluster.kill(*SERVERS)
    for server in SERVERS:
        for _ in range(3):
            result = cluster.run_process("dev", "start", "--dir", cluster.directory, server)
            if result.returncode == 0:
                break
        else:
            errors[server] = result.stderr
    is_content_correct = bystander.read_data(0, BYSTANDER_BLOCKS) == expected_content
    assert (errors, is_content_correct) == ({}, True), (
        f"{len(errors)} stores do not open: errors={errors} {is_content_correct=}")
    assert find_store_failures(cluster) == []


def test_stores_that_version_0_3_0_has_failed_open_with_their_data(start_cluster):
    cluster = start_cluster(capacity="4M", binary=REPOSITORY / "build/releases/0.3.0/catena")
    cluster.run_command("volume", "create", "bystander", "--size", "16M")
    cluster.run_command("volume", "create", "v", "--size", "100G")
    expected_content = os.urandom(BYSTANDER_BLOCKS * BLOCK_SIZE)
    client = cluster.connect_client("bystander")
    client.write_data(expected_content, 0)
    client.close_connection()
    cluster.run_command("snapshot", "create", "v@s")
    cluster.connect_client("v").close_connection()
    cluster.kill(*CONFIG_NODES)  # The chain keeps its members.
    run_trims(cluster, "v", 512, failure_count=1)
    require_condition(find_store_failures(cluster), "no store has failed")

    cluster.stop("gateway-1", "gateway-2")
    cluster.down()
    cluster.binary = CATENA_BINARY
    cluster.up()
    assert cluster.wait_for_health(), cluster.run_process("status").stdout

    client = cluster.connect_client("bystander")
    assert client.read_data(0, BYSTANDER_BLOCKS) == expected_content
    cluster.run_command("snapshot", "delete", "v@s")
    assert wait_until(lambda: cluster.get_status()["space"]["lowest_free_fraction"] > 0.1, 120)
    client.write_data(make_block("A"), 0)
    assert client.read_data(0) == make_block("A") and cluster.wait_for_health()


@pytest.fixture
def shortened_chain_cluster(empty_cluster):
    """The same stores, one of which 0.3.0 has removed from the chain of v before they failed."""
    extract_fixture("full-store-outside-its-chain", empty_cluster.directory)
    empty_cluster.up()
    return empty_cluster


def test_failed_stores_of_a_shortened_chain_open_with_their_data(shortened_chain_cluster):
    cluster = shortened_chain_cluster
    expected_content = b"".join(b"%016d" % block * 256 for block in range(BYSTANDER_BLOCKS))
    client = cluster.connect_client("bystander")
    assert client.read_data(0, BYSTANDER_BLOCKS) == expected_content
    cluster.run_command("snapshot", "delete", "v@s")
    client.write_data(make_block("A"), 0)
    assert client.read_data(0) == make_block("A")


@pytest.mark.open_bug
def test_deletion_frees_a_failed_store_outside_the_chain(shortened_chain_cluster):
    cluster = shortened_chain_cluster
    cluster.run_command("snapshot", "delete", "v@s")
    assert wait_until(lambda: cluster.get_status()["space"]["lowest_free_fraction"] > 0.1, 120)
    assert cluster.wait_for_health()
