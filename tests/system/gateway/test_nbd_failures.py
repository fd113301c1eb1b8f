"""Guest I/O waits through failures, and no acknowledged write is lost."""

import os
import random
import struct
import threading
from collections.abc import Callable

import nbd
import pytest

from cluster import Cluster, wait_until

pytestmark = pytest.mark.host_environment

BLOCK_COUNT = 256


def make_block(version: int) -> bytes:
    return struct.pack("<Q", version) * 512


class Writer(threading.Thread):
    """Reads and overwrites random blocks of one volume until it is stopped or disconnected."""

    def __init__(self, uri: str) -> None:
        super().__init__(daemon=True)
        self.handle = nbd.NBD()
        self.handle.connect_uri(uri)
        self.acknowledged = [0] * BLOCK_COUNT
        self.submitted = [0] * BLOCK_COUNT
        self.write_count = 0
        self.error: Exception | None = None
        self.is_stopping = False
        self.start()

    def run(self) -> None:
        try:
            while not self.is_stopping:
                block = random.randrange(BLOCK_COUNT)
                assert self.handle.pread(4096, block * 4096) == make_block(self.acknowledged[block])
                self.submitted[block] = self.write_count + 1
                self.handle.pwrite(make_block(self.submitted[block]), block * 4096)
                self.acknowledged[block] = self.submitted[block]
                self.write_count += 1
        except (nbd.Error, AssertionError) as error:
            self.error = error

    def wait_for_writes(self, count: int = 100) -> None:
        expected = self.write_count + count
        wait_until(lambda: self.error or self.write_count >= expected, "the writes continue")
        assert self.error is None

    def verify_volume(self, cluster: Cluster, volume: str) -> None:
        self.is_stopping = True
        self.join()
        with cluster.connect(volume) as handle:
            for block in range(BLOCK_COUNT):
                assert handle.pread(4096, block * 4096) in (
                    make_block(self.acknowledged[block]), make_block(self.submitted[block]))


@pytest.mark.smoke
def test_killing_every_process_under_load_loses_no_acknowledged_write(cluster: Cluster) -> None:
    for round_index in range(2):
        volumes = [f"disk{round_index}-{index}" for index in range(6)]
        writers = [Writer(cluster.create_volume(volume)) for volume in volumes]
        for writer in writers:
            writer.wait_for_writes(BLOCK_COUNT)

        cluster.kill()
        cluster.up()
        for volume, writer in zip(volumes, writers):
            writer.verify_volume(cluster, volume)
            assert isinstance(writer.error, nbd.Error)
    cluster.wait_until_healthy()


@pytest.mark.parametrize("position", [0, 1, 2], ids=["head", "middle", "tail"])
def test_io_continues_while_a_member_is_paused(make_cluster: Callable[..., Cluster],
                                               position: int) -> None:
    cluster = make_cluster(servers=3)
    writer = Writer(cluster.create_volume("disk"))
    writer.wait_for_writes()
    server = cluster.get_chain("disk")[position]

    cluster.pause(server)
    writer.wait_for_writes()
    cluster.resume(server)
    cluster.wait_until_healthy()
    writer.wait_for_writes()
    writer.verify_volume(cluster, "disk")


def test_io_waits_while_the_whole_chain_is_down(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(servers=3)
    writer = Writer(cluster.create_volume("disk"))
    writer.wait_for_writes()

    cluster.kill(*cluster.get_chain("disk"))
    wait_until(lambda: cluster.get_metric("gateway-1", "gateway_stalled_volumes") == 1,
               "the gateway reports the stall")
    cluster.start()
    writer.wait_for_writes()
    writer.verify_volume(cluster, "disk")
    assert cluster.get_metric("gateway-1", "gateway_errors_total") == 0
    assert cluster.get_metric("gateway-1", "gateway_resent_messages_total") > 0
    assert (cluster.get_metric("gateway-1", "gateway_request_bytes_total")
            >= 4096 * writer.write_count)


def test_cached_volumes_accept_new_connections_without_the_config_service(cluster: Cluster) -> None:
    writer = Writer(cluster.create_volume("busy"))
    cluster.create_volume("idle")
    data = os.urandom(4096)
    with cluster.connect("idle") as handle:
        handle.pwrite(data, 0)

    cluster.kill(*cluster.get_node_ids("config"), *cluster.get_node_ids("etcd"))
    with cluster.connect("idle") as handle:
        handle.pwrite(data, 4096)
        assert handle.pread(8192, 0) == data * 2
    writer.wait_for_writes()
    writer.verify_volume(cluster, "busy")
