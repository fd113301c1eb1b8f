"""A store survives the loss of its first 4 KiB, which each start and checkpoint rewrites."""
import json
import os
import time

import pytest

from harness import BLOCK_SIZE, make_block

BLOCK_COUNT = 64
DAMAGED_SIZE = pytest.mark.parametrize("damaged_size", [BLOCK_SIZE, BLOCK_SIZE // 2],
                                       ids=["whole_sector", "control_one_copy"])


def fill_and_kill_chain(cluster):
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    client.write_blocks("A", 0, BLOCK_COUNT)
    time.sleep(1)
    chain = cluster.get_chain("v")
    cluster.kill(*chain)
    return client, chain


def overwrite_store_prefix(cluster, server, data):
    with open(cluster.get_store_path(server), "r+b") as store:
        store.write(data)


@DAMAGED_SIZE
def test_store_opens_after_loss_of_its_first_sector(cluster, damaged_size):
    _, (server, *_) = fill_and_kill_chain(cluster)
    overwrite_store_prefix(cluster, server, os.urandom(damaged_size))
    report = cluster.check_store(server)
    assert report and len(report["replicas"]) == 1, (
        cluster.run_process("fsck", cluster.get_store_path(server)).stderr)
    assert report["damaged_superblock_copies"] == damaged_size // (BLOCK_SIZE // 2)
    assert not report["clean"]
    result = cluster.run_process("fsck", cluster.get_store_path(server))
    assert result.returncode != 0 and "superblock in block 0" in result.stderr


def test_fsck_reports_every_store_beside_one_that_cannot_be_opened(cluster):
    _, chain = fill_and_kill_chain(cluster)
    paths = [cluster.get_store_path(server) for server in chain]
    os.truncate(paths[1], BLOCK_SIZE)
    result = cluster.run_process("fsck", "--json", *paths)
    reports = json.loads(result.stdout)
    assert result.returncode != 0
    assert [report["path"] for report in reports] == list(map(str, paths))
    assert [report["clean"] for report in reports] == [True, False, True]
    assert "truncated" in reports[1]["error"]
    assert len(cluster.run_process("fsck", *paths).stdout.splitlines()) == len(paths)


@DAMAGED_SIZE
def test_volume_survives_loss_of_first_sector_on_each_member(cluster, damaged_size):
    """A second power loss hits the whole chain while its servers start. No data block is
    damaged."""
    client, chain = fill_and_kill_chain(cluster)
    for server in chain:
        overwrite_store_prefix(cluster, server, bytes(damaged_size))
    result = cluster.run_process("dev", "start", "--dir", cluster.directory, *chain)
    is_content_correct = client.read_data(0, BLOCK_COUNT) == make_block("A") * BLOCK_COUNT
    log_line = open(cluster.get_node(chain[0])["log_file"]).readlines()[-3:]
    assert is_content_correct, f"{result.stderr}{cluster.explain_volume('v')}{log_line}"
