"""Every snapshot command while nodes are killed, with a model of the content and of the space."""

import random
from collections.abc import Callable

from cluster import Cluster, wait_until

BLOCK_SIZE = 4096
BLOCK_COUNT = 256
COPY_COUNT = 3

View = dict[int, bytes]  # The blocks that hold data. No two writes have the same content.


class Zone:
    """A cluster, and what each of its volumes and snapshots must contain."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.random = random.Random(1)
        self.views: dict[str, View] = {"v": {}}
        cluster.create_volume("v", BLOCK_COUNT * BLOCK_SIZE)

    def run_command(self, *arguments: str, repetition_error: str | None = None) -> None:
        """Repeats a command that a fault has interrupted, and that may have taken effect."""
        def try_command() -> bool:
            result = self.cluster.run(*arguments, check=False)
            return result.returncode == 0 or (
                repetition_error is not None and repetition_error in result.stderr)

        wait_until(try_command, f"{arguments} succeeds")

    def change_blocks(self, volume: str) -> None:
        view = self.views[volume]
        with self.cluster.connect(volume) as handle:
            for block in self.random.sample(range(BLOCK_COUNT), 64):
                if self.random.random() < 0.2:
                    handle.trim(BLOCK_SIZE, block * BLOCK_SIZE)
                    view.pop(block, None)
                else:
                    view[block] = self.random.randbytes(BLOCK_SIZE)
                    handle.pwrite(view[block], block * BLOCK_SIZE)

    def create_snapshot(self, name: str) -> None:
        self.change_blocks("v")
        self.run_command("snapshot", "create", name, repetition_error="already exists")
        self.views[name] = dict(self.views["v"])
        self.change_blocks("v")

    def delete_snapshot(self, name: str) -> None:
        self.run_command("snapshot", "delete", name, repetition_error="does not exist")
        del self.views[name]

    def revert_volume(self, name: str) -> None:
        self.run_command("snapshot", "revert", name)
        self.views["v"] = dict(self.views[name])

    def clone_snapshot(self, name: str, clone: str) -> None:
        self.run_command("volume", "clone", name, clone, repetition_error="already exists")
        self.views[clone] = dict(self.views[name])
        self.change_blocks(clone)

    def verify_views(self) -> None:
        for name, view in self.views.items():
            with self.cluster.connect(name) as handle:
                data = handle.pread(BLOCK_COUNT * BLOCK_SIZE, 0)
            for block in range(BLOCK_COUNT):
                content = data[block * BLOCK_SIZE:(block + 1) * BLOCK_SIZE]
                assert content == view.get(block, bytes(BLOCK_SIZE)), f"{name=} {block=}"

    def count_used_blocks(self) -> int:
        return len({content for view in self.views.values() for content in view.values()})


def test_content_and_space_are_exact_after_faults(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(servers=5, racks=5, settings={"recovery.rebalance": "false"})
    zone = Zone(cluster)
    zone.create_snapshot("v@a")
    zone.create_snapshot("v@b")

    # The head misses a creation, a revert and a deletion.
    head = cluster.get_chain("v")[0]
    cluster.kill(head)
    zone.create_snapshot("v@c")
    zone.revert_volume("v@c")
    zone.delete_snapshot("v@a")
    zone.clone_snapshot("v@b", "clone")
    zone.verify_views()
    cluster.start()
    zone.create_snapshot("v@d")
    cluster.wait_until_healthy()

    # A new member copies all layers, one of which merges meanwhile.
    tail = cluster.get_chain("v")[-1]
    cluster.kill(tail)
    zone.run_command("server", "remove", tail, "--force")
    zone.delete_snapshot("v@c")
    zone.create_snapshot("v@e")
    cluster.wait_until_healthy()

    nodes = [node for node in cluster.get_node_ids() if node != tail]
    cluster.kill(*nodes)
    cluster.start(*nodes)
    zone.revert_volume("v@e")
    zone.verify_views()

    cluster.wait_until_healthy()
    used_bytes = COPY_COUNT * zone.count_used_blocks() * BLOCK_SIZE
    wait_until(lambda: cluster.get_status()["space"]["used_bytes"] == used_bytes,
               f"the copies use {used_bytes} bytes")
    replicas = [replica for report in cluster.check_stores() if report["server"] != tail
                for replica in report["replicas"] if replica["snapshot_count"] == 3]
    assert len(replicas) == COPY_COUNT
    assert len({replica["digest"] for replica in replicas}) == 1
