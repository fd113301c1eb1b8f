"""Writes the archive of a stopped cluster that test_upgrade.py opens. Needs python3-cryptography.

    CATENA_BINARY=RELEASED_PROGRAM python3 make_upgrade_fixture.py ../fixtures/COMMIT.tar.xz

The archive holds the cluster's directory, a tenant's TLS files and `manifest.json`. The keys in it
protect nothing.
"""

import contextlib
import copy
import dataclasses
import datetime
import json
import os
import random
import re
import shutil
import signal
import sys
import tempfile
import tomllib
from pathlib import Path
from typing import Any

import nbd
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from cluster import GIB, KIB, MIB, Cluster, run_program, wait_until
from volume_contents import BLOCK_SIZE, SECTOR_SIZE, ZERO_TAG, VolumeContents, make_data

SMALL_VOLUME_SIZE = 4 * MIB
BUSY_VOLUME_COUNT = 6
CERTIFICATE_PATTERN = re.compile("-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----", re.S)


def create_tenants(cluster: Cluster, tls_directory: Path) -> None:
    tls_directory.mkdir()
    cluster.run("tenant", "create", "alpha", "--quota", "2T")
    cluster.run("tenant", "create", "beta")
    for identity in ("valid", "revoked"):
        cluster.run("credential", "create", identity, "--tenant", "alpha",
                    "--psk-file", tls_directory / f"{identity}.psk")
    cluster.run("credential", "revoke", "revoked")
    cluster.run("credential", "create", "certified", "--tenant", "beta")
    cluster.run("tenant", "certificate", "certified", "--dir", tls_directory)
    cluster.run("token", "create", "portal", "--tenant", "alpha", "--dir", tls_directory / "token")


def write_mixed_requests(handle: Any, contents: VolumeContents, first_tag: int) -> None:
    """Issues overlapping writes and trims, of whole blocks and of parts of blocks."""
    generator = random.Random(f"{contents.name} {first_tag}")
    for tag in range(first_tag, first_tag + 24):
        unit = generator.choice([SECTOR_SIZE, BLOCK_SIZE, BLOCK_SIZE])
        length = unit * generator.choice([1, 3, 16, 80])
        offset = unit * generator.randrange((SMALL_VOLUME_SIZE - length) // unit)
        contents.write(handle, offset, length, ZERO_TAG if tag % 5 == 0 else tag)


def create_volumes(cluster: Cluster) -> dict[str, VolumeContents]:
    cluster.create_volume("large", "512G", "--tenant", "alpha", "--iops-limit", 1_000_000)
    cluster.run("volume", "resize", "large", "--size", "1T")
    cluster.create_volume("busy", SMALL_VOLUME_SIZE, "--count", BUSY_VOLUME_COUNT)
    for name, tenant in [("idle", "alpha"), ("frozen", "beta"), ("migrated", "default"),
                         ("empty", "beta"), ("deleted", "beta")]:
        cluster.create_volume(name, SMALL_VOLUME_SIZE, "--tenant", tenant)
    volumes = {volume["name"]: VolumeContents(volume["name"])
               for volume in cluster.run_json("volume", "list")}
    for name in volumes.keys() - {"empty"}:
        with cluster.connect(name) as handle:
            write_mixed_requests(handle, volumes[name], 1)
    with cluster.connect("large") as handle:  # Fills many map pages, and causes checkpoints.
        for index in range(3000):
            volumes["large"].write(handle, GIB + index * 300 * MIB, BLOCK_SIZE, 1)
    cluster.run("volume", "update", "frozen", "--read-only", "--protect", "--label", "kind=image")
    cluster.run("nvme", "create", "empty", "host-1")
    return volumes


def find_members(cluster: Cluster, state: str) -> list[str]:
    return [member["server"] for volume in cluster.run_json("volume", "list")
            for member in volume["chain"] if member["state"] == state and not member["temporary"]]


def kill_under_writes(cluster: Cluster, handles: dict[str, Any],
                      volumes: dict[str, VolumeContents]) -> None:
    """Sends SIGKILL to every node while each handle has writes in flight."""
    pids = [node["pid"] for node in reversed(cluster.ps()) if node["pid"]]
    pending = []
    for index in range(256):
        for name, handle in handles.items():
            write = [index * 16 * KIB, BLOCK_SIZE * (1 + index % 4), 1000]
            buffer = nbd.Buffer.from_bytearray(bytearray(make_data(name, *write)))
            pending.append((name, handle.aio_pwrite(buffer, write[0]), write))
            handle.poll(0)
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    for handle in handles.values():
        with contextlib.suppress(nbd.Error):
            while handle.aio_in_flight() > 0:
                handle.poll(-1)
    for name, cookie, write in pending:
        try:
            is_acknowledged = handles[name].aio_command_completed(cookie)
        except nbd.Error:
            is_acknowledged = False
        contents = volumes[name]
        (contents.acknowledged_writes if is_acknowledged
         else contents.unacknowledged_writes).append(write)
    cluster.kill()


def write_history(cluster: Cluster) -> dict[str, Any]:
    """Leaves storage-1 with partial replicas, storage-2 stopped and behind, and the rest killed."""
    volumes = create_volumes(cluster)
    with contextlib.ExitStack() as stack:
        handles = {name: stack.enter_context(cluster.connect(name))
                   for name in volumes if name.startswith("busy")}
        outdated_handle = stack.enter_context(cluster.connect("migrated"))
        write_mixed_requests(outdated_handle, volumes["migrated"], 100)
        handles["migrated"] = stack.enter_context(cluster.connect("migrated", "gateway-2"))
        cluster.run("volume", "handover", "migrated", "gateway-2")
        snapshots: dict[str, VolumeContents] = {}

        def take_snapshot(name: str) -> None:
            cluster.run("snapshot", "create", f"busy0@{name}")
            snapshots[f"busy0@{name}"] = copy.deepcopy(volumes["busy0"])

        def write_to_open_volumes(first_tag: int) -> None:
            for name, handle in handles.items():
                write_mixed_requests(handle, volumes[name], first_tag)

        take_snapshot("deleted")
        write_to_open_volumes(150)
        take_snapshot("base")
        cluster.run("volume", "clone", "busy0@base", "clone")
        clone = copy.deepcopy(snapshots["busy0@base"])
        with cluster.connect("clone") as handle:
            write_mixed_requests(handle, clone, 500)
        cluster.kill("storage-1")
        write_to_open_volumes(200)
        take_snapshot("degraded")
        cluster.run("recovery", "set", "recovery.zone_bandwidth", "32K")
        cluster.start("storage-1")
        wait_until(lambda: "storage-1" in find_members(cluster, "partial"), "storage-1 rejoins")
        cluster.stop("storage-2")
        write_to_open_volumes(300)
        cluster.run("volume", "delete", volumes.pop("deleted").name)
        cluster.run("snapshot", "delete", "busy0@deleted")
        del snapshots["busy0@deleted"]
        manifest = {"volumes": cluster.run_json("volume", "list"),
                    "derived_contents": {name: dataclasses.asdict(contents) for name, contents
                                         in {**snapshots, "clone": clone}.items()},
                    "tokens": cluster.run_json("token", "list"),
                    "tenants": cluster.run_json("tenant", "list")}
        assert "storage-1" in find_members(cluster, "partial")
        assert any("storage-2" in volume["retained"] for volume in manifest["volumes"])
        kill_under_writes(cluster, handles, volumes)
    reports = cluster.check_stores()
    assert any(replica["uncommitted_blocks"] for report in reports
               for replica in report["replicas"]), "no store holds an uncommitted write"
    return {**manifest, "contents": [dataclasses.asdict(entry) for entry in volumes.values()]}


def extend_certificates(directory: Path, secrets_file: Path) -> None:
    """Signs every certificate again, valid until 2100. A certificate keeps the start of its
    validity, because a credential refuses certificates that are older than itself."""
    keys = {}
    for table in tomllib.loads(secrets_file.read_text()).values():
        if isinstance(table, dict):
            subject = x509.load_pem_x509_certificate(table["certificate"].encode()).subject
            keys[subject] = serialization.load_pem_private_key(table["private_key"].encode(), None)
    replacements: dict[str, str] = {}

    def sign_again(match: re.Match[str]) -> str:
        text = match[0].replace("\\n", "\n")  # TOML escapes line ends.
        old = x509.load_pem_x509_certificate(text.encode())
        new = x509.CertificateBuilder(
            old.issuer, old.subject, old.public_key(), old.serial_number,
            old.not_valid_before, datetime.datetime(2100, 1, 1), list(old.extensions),
        ).sign(keys[old.issuer], hashes.SHA256())
        new_text = replacements.setdefault(
            text, new.public_bytes(serialization.Encoding.PEM).decode().strip())
        return new_text if text == match[0] else new_text.replace("\n", "\\n")

    for path in [secrets_file, *directory.rglob("*.pem")]:
        path.write_text(CERTIFICATE_PATTERN.sub(sign_again, path.read_text()))


def write_fixture(directory: Path, archive: Path) -> None:
    cluster = Cluster(directory / "cluster")
    cluster.up("--servers", 5, "--racks", 5, "--gateways", 2, "--capacity", "64M",
               "--set", "storage.sparse_file=true")
    try:
        create_tenants(cluster, directory / "tls")
        (directory / "manifest.json").write_text(json.dumps(write_history(cluster)))
    finally:
        cluster.kill()
    for name in ("logs", "pids"):
        shutil.rmtree(cluster.directory / name)
    extend_certificates(directory, cluster.directory / "secrets.toml")
    for path in filter(Path.is_file, cluster.directory.glob("data/**/*")):
        if path.stat().st_size > MIB:
            run_program("fallocate", "--dig-holes", path)
    run_program("tar", "--create", "--sparse", "--xz", "--owner=0",
                "--group=0", "--file", archive, "--directory", directory, *os.listdir(directory))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(Path(temporary_directory), Path(sys.argv[1]).resolve())
