"""Snapshots and clones through the CLI, the HTTP API and NBD."""

import errno
import json
import os
from collections.abc import Callable

import nbd
import pytest

from admin_api import AdminApi
from cluster import MIB, Cluster, run_program, wait_until

pytestmark = pytest.mark.host_environment

COPY_COUNT = 3


def write_data(cluster: Cluster, volume: str, data: bytes, offset: int = 0) -> None:
    with cluster.connect(volume) as handle:
        handle.pwrite(data, offset)


def read_all(cluster: Cluster, name: str) -> bytes:
    with cluster.connect(name) as handle:
        return bytes(handle.pread(handle.get_size(), 0))


def list_snapshots(cluster: Cluster, volume: str) -> list[str]:
    return [snapshot["name"] for snapshot in cluster.run_json("snapshot", "list", volume)]


def wait_for_used_bytes(cluster: Cluster, byte_count: int) -> None:
    wait_until(lambda: cluster.get_status()["space"]["used_bytes"] == COPY_COUNT * byte_count,
               f"each copy uses {byte_count} bytes")


def test_snapshot_is_read_reverted_and_deleted(cluster: Cluster) -> None:
    first, second = os.urandom(MIB), os.urandom(MIB)
    cluster.create_volume("v", "1M")
    volume_id = cluster.run_json("volume", "show", "v")["id"]
    with cluster.connect("v") as guest:
        guest.pwrite(first, 0)
        cluster.run("snapshot", "create", "v@first")
        guest.pwrite(second, 0)
        cluster.run("snapshot", "create", "v@second")
        assert "is owned by" in cluster.run_failing("snapshot", "revert", "v@second")
    assert list_snapshots(cluster, "v") == ["first", "second"]
    assert (read_all(cluster, "v@first"), read_all(cluster, "v@second")) == (first, second)
    wait_for_used_bytes(cluster, 2 * MIB)

    with cluster.connect("v@second") as reader:
        assert reader.is_read_only()
        assert "later snapshots second;" in cluster.run_failing("snapshot", "revert", "v@first")
        cluster.run("snapshot", "revert", "v@first", "--force")
        with pytest.raises(nbd.Error) as failure:
            reader.pread(512, 0)
        assert failure.value.errnum == errno.EIO
    assert read_all(cluster, "v") == first
    assert cluster.run_json("volume", "show", "v")["id"] == volume_id

    write_data(cluster, "v", second[:MIB // 2])
    wait_for_used_bytes(cluster, MIB + MIB // 2)
    cluster.run("snapshot", "delete", "v@first")
    wait_for_used_bytes(cluster, MIB)
    assert list_snapshots(cluster, "v") == []
    assert read_all(cluster, "v") == second[:MIB // 2] + first[MIB // 2:]


def test_bad_requests_are_refused(cluster: Cluster) -> None:
    cluster.create_volume("v", "1M")
    cluster.run("snapshot", "create", "v@a")
    pinned_name = f"v@a:{cluster.run_json('snapshot', 'list', 'v')[0]['id']}"
    for arguments, message in [
            ("snapshot create v", "expected VOLUME@NAME"),
            ("snapshot create v@a", "already exists"),
            ("snapshot create v@a/b", "invalid snapshot name"),
            ("snapshot create missing@a", "does not exist"),
            ("snapshot delete v@missing", "does not exist"),
            ("snapshot revert v@missing", "does not exist"),
            ("volume clone v@a v", "already exists"),
            ("volume clone v@a small --size 512K", "below the size of the snapshot"),
            ("volume flatten v", "is not a clone")]:
        assert message in cluster.run_failing(*arguments.split()), arguments

    assert read_all(cluster, pinned_name) == bytes(MIB)
    cluster.run("snapshot", "delete", "v@a")
    cluster.run("snapshot", "create", "v@a")
    for name in (pinned_name, "v@missing", "v@", "@a"):
        with pytest.raises(nbd.Error):
            read_all(cluster, name)


def test_clones_outlive_their_source_and_can_be_flattened(cluster: Cluster) -> None:
    image = bytearray(os.urandom(MIB) + bytes(MIB))
    cluster.create_volume("image", "2M")
    write_data(cluster, "image", bytes(image[:MIB]))
    cluster.run("snapshot", "create", "image@base")
    cluster.run("volume", "clone", "image@base", "vm", "--count", 3, "--size", "3M")
    assert cluster.run_json("snapshot", "list", "image")[0]["clone_count"] == 3
    cluster.run("volume", "delete", "image")
    assert [volume["name"] for volume in cluster.run_json("volume", "list")] == [
        "vm0", "vm1", "vm2"]

    expected = image + bytes(MIB)
    assert read_all(cluster, "vm1") == expected
    with cluster.connect("vm0") as guest:
        guest.pwrite(b"x" * 512, 512)
        guest.trim(8192, 8192)
    expected[512:1024], expected[8192:16384] = b"x" * 512, bytes(8192)
    assert read_all(cluster, "vm0") == expected
    extents = json.loads(
        run_program("nbdinfo", "--map", "--json", cluster.get_nbd_uri("vm0")).stdout)
    assert [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 0] == [
        (0, 8192), (16384, MIB - 16384)]
    wait_for_used_bytes(cluster, MIB + 4096)

    cluster.run("volume", "delete", "vm1", "--force")
    cluster.run("volume", "delete", "vm2")
    [hidden] = cluster.run_json("volume", "list", "--search", "+deleted")
    assert cluster.run_json("volume", "show", "vm0")["parent"].startswith(f"{hidden['name']}@base")
    cluster.run("volume", "flatten", "vm0")
    wait_until(lambda: cluster.get_status()["volumes"]["total"] == 1, "the source is removed")
    assert read_all(cluster, "vm0") == expected
    wait_for_used_bytes(cluster, MIB - 8192)
    cluster.check_stores()


def test_snapshots_count_against_the_quota(make_cluster: Callable[..., Cluster]) -> None:
    cluster = make_cluster(servers=3)
    api = AdminApi(cluster)
    assert api.send("PUT", "/v1/tenants/acme", {"quota_bytes": 3 * MIB + MIB // 2}).status == 200
    cluster.create_volume("v", "2M", "--tenant", "acme")
    write_data(cluster, "v", os.urandom(MIB))
    key = {"Catena-Idempotency-Key": "nightly"}
    created = api.send("POST", "/v1/volumes/v/snapshots", {"snapshot": "a"}, headers=key)
    assert (created.status, created.parse_json()["used_bytes"]) == (200, MIB)
    assert api.send("POST", "/v1/volumes/v/snapshots", {"snapshot": "a"}, headers=key).status == 200
    assert api.send("POST", "/v1/volumes/v/snapshots", {"snapshot": "a"}).status == 409

    assert "1 MiB in snapshots" in cluster.run_failing(
        "volume", "create", "other", "--size", "1M", "--tenant", "acme")
    assert "quota" in cluster.run_failing("volume", "clone", "v@a", "copy")
    write_data(cluster, "v", os.urandom(MIB))
    wait_until(lambda: cluster.run_json("volume", "show", "v")["used_bytes"] == 2 * MIB,
               "the leader knows the volume's usage")
    assert "quota" in cluster.run_failing("snapshot", "create", "v@b")

    cluster.run("volume", "clone", "v@a", "copy", "--tenant", "default")
    assert read_all(cluster, "copy") == read_all(cluster, "v@a")
