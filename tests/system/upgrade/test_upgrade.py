"""The program opens a cluster that a released version wrote; see make_upgrade_fixture.py."""

import json
import tempfile
from collections import defaultdict

import nbd
import pytest

from cluster import extract_fixture, run_program, wait_until
from ownership_support import wait_for_format_3
from volume_contents import BLOCK_SIZE, VolumeContents

RELEASE_COMMITS = ["f22f599", "c71fb81", "c874eb1", "722d3f7"]
FORMAT_1_COMMIT = "f22f599"
SPEC_KEYS = ["name", "id", "tenant", "size_bytes", "read_only", "iops_limit"]
FORMAT_3_SPEC_KEYS = ["labels", "deletion_protection", "parent", "nvme_exports"]
TENANT_KEYS = ["name", "quota_bytes", "provisioned_bytes", "volume_count", "credentials"]


@pytest.fixture
def temporary_root():
    """A disk. The test's own network keeps the archive's addresses from colliding."""
    return tempfile.gettempdir()


def select_keys(entries, keys):
    return [{key: entry[key] for key in keys} for entry in entries]


def connect_with_tls(cluster, tls_directory, identity, volume):
    handle = nbd.NBD()
    handle.set_tls(nbd.TLS_REQUIRE)
    if identity == "certified":
        handle.set_tls_certificates(str(tls_directory))
    else:
        handle.set_tls_username(identity)
        handle.set_tls_psk_file(str(tls_directory / f"{identity}.psk"))
    handle.set_export_name(cluster.get_pinned_name(volume))
    handle.connect_tcp(*cluster.get_node("gateway-1")["nbd_tls_address"].rsplit(":", 1))
    return handle


def verify_volumes(cluster, volumes):
    for contents in volumes.values():
        with cluster.connect(cluster.get_pinned_name(contents.name), "gateway-2") as handle:
            contents.verify(handle)


def verify_format_3_state(cluster, manifest):
    """Checks the snapshots of "busy0", its clone, and the metadata that earlier formats lack."""
    if "derived_contents" not in manifest:
        return
    for name, entry in manifest["derived_contents"].items():
        with cluster.connect(name, "gateway-2") as handle:
            VolumeContents(**entry).verify(handle)
    assert [snapshot["name"] for snapshot in cluster.run_json("snapshot", "list", "busy0")] == [
        "base", "degraded"]
    assert (select_keys(cluster.run_json("volume", "list"), FORMAT_3_SPEC_KEYS)
            == select_keys(manifest["volumes"], FORMAT_3_SPEC_KEYS))
    assert cluster.run_json("token", "list") == manifest["tokens"]


def verify_credentials(cluster, tls_directory, volumes):
    for identity, volume in [("valid", "idle"), ("certified", "frozen")]:
        handle = connect_with_tls(cluster, tls_directory, identity, volume)
        volumes[volume].verify(handle)
        handle.shutdown()
    for identity, volume in [("revoked", "idle"), ("valid", "frozen")]:
        with pytest.raises(nbd.Error):
            connect_with_tls(cluster, tls_directory, identity, volume)
    assert "revoked" in cluster.run_failing("credential", "create", "revoked", "--tenant", "alpha")


@pytest.mark.parametrize("commit", RELEASE_COMMITS)
def test_cluster_of_a_released_version_opens_whole(register_cluster, work_directory, commit):
    extract_fixture(commit, work_directory)
    manifest = json.loads((work_directory / "manifest.json").read_text())
    volumes = {entry["name"]: VolumeContents(**entry) for entry in manifest["contents"]}
    cluster = register_cluster(work_directory / "cluster")

    cluster.start()  # Unlike `dev up`, this keeps the old node files.
    wait_until(lambda: cluster.run("volume", "list", check=False).returncode == 0,
               "the config service answers")
    assert (select_keys(cluster.run_json("volume", "list"), SPEC_KEYS)
            == select_keys(manifest["volumes"], SPEC_KEYS))
    assert (select_keys(cluster.run_json("tenant", "list"), TENANT_KEYS)
            == select_keys(manifest["tenants"], TENANT_KEYS))
    assert cluster.get_status()["recovery"]["zone_bandwidth"] == 32 << 10
    verify_volumes(cluster, volumes)  # At that bandwidth, replicas are still behind.
    verify_credentials(cluster, work_directory / "tls", volumes)
    verify_format_3_state(cluster, manifest)

    for name in volumes.keys() - {"frozen"}:
        # The last writer of "migrated" used gateway-2, and that of the others gateway-1.
        gateway = "gateway-2" if name == "migrated" else "gateway-1"
        with cluster.connect(cluster.get_pinned_name(name), gateway) as handle:
            if commit == FORMAT_1_COMMIT:  # This process is older than the gateways' records.
                wait_for_format_3(cluster)
                cluster.run("volume", "handover", name, gateway)
            volumes[name].write(handle, 512, 2 * BLOCK_SIZE, 2000)
    cluster.run("recovery", "reset", "recovery.zone_bandwidth")
    cluster.wait_until_healthy()

    cluster.kill()
    cluster.up()
    verify_volumes(cluster, volumes)
    verify_format_3_state(cluster, manifest)
    cluster.wait_until_healthy()
    digests = defaultdict(list)
    for report in cluster.check_stores():
        for replica in report["replicas"]:
            digests[replica["volume_id"]].append(replica["digest"])
    assert sorted(digests) == sorted(volume["id"] for volume in manifest["volumes"])
    assert all(len(values) == 3 and len(set(values)) == 1 for values in digests.values()), digests

    cluster.start()
    cluster.run("volume", "delete", "idle", "--force")
    cluster.create_volume("idle", "1M", "--tenant", "alpha")
    if commit == FORMAT_1_COMMIT:
        # Format 1 has no client records, so this process is older than the gateways' records,
        # like a VM that ran during the upgrade.
        with pytest.raises(nbd.Error, match="policy"), cluster.connect("idle"):
            pass
    else:
        with cluster.connect("idle") as handle:
            assert handle.pread(BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)
    run_program("nbdinfo", cluster.get_nbd_uri("idle"))
