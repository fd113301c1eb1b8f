"""What an operator accepts in place of lost data stays in place, and grants no access."""

import os
import shutil

import nbd
import pytest

from cluster import MIB, run_program, wait_until
from metadata_support import wait_for_stamps
from test_chain_changes import (read_data, restore_data_directories, save_data_directories,
                                start_read, write_data)
from test_tenant_access import METHODS, TlsClient

pytestmark = pytest.mark.host_environment

BLOCK_SIZE = 4096


def write_blocks(cluster, content, first_block, block_count):
    """Overwrites blocks of the volume and of `content`, with one log record each."""
    with cluster.connect("disk") as handle:
        for block in range(first_block, first_block + block_count):
            data = os.urandom(BLOCK_SIZE)
            handle.pwrite(data, block * BLOCK_SIZE)
            content[block * BLOCK_SIZE:(block + 1) * BLOCK_SIZE] = data


def wait_until_accepted(cluster, *arguments):
    wait_until(lambda: cluster.run(*arguments, check=False).returncode == 0,
               f"{arguments} succeeds")


def remove_servers(cluster, servers):
    for server in servers:
        wait_until_accepted(cluster, "server", "remove", server, "--force")


def readmit_servers(cluster, servers):
    cluster.start(*servers)
    for server in servers:
        cluster.run("server", "add", server)


def assert_replicas_converge(cluster, expected):
    wait_until(lambda: cluster.get_status()["servers"]["up"] == 4, "every server is up")
    cluster.wait_until_healthy()
    assert read_data(cluster) == expected
    # Each member in turn is the only copy. A round may replace the members that it stops.
    checked_servers = set()
    for _ in range(3):
        chain = cluster.run_json("volume", "show", "disk")["chain"]
        server = next(member["server"] for member in chain
                      if member["state"] == "full" and member["server"] not in checked_servers)
        checked_servers.add(server)
        others = {member["server"] for member in chain} - {server}
        cluster.kill(*others)
        assert read_data(cluster) == expected
        cluster.start(*others)
        cluster.wait_until_healthy()


def restart_head_on_old_disk(cluster, work_directory):
    """Kills the chain, and starts its head on a disk that lacks the last 50 writes."""
    cluster.create_volume("disk")
    content = bytearray(write_data(cluster))
    chain = cluster.get_chain("disk")
    cluster.pause(chain[0])
    save_data_directories(cluster, chain[:1], work_directory)
    cluster.resume(chain[0])
    write_blocks(cluster, bytearray(content), 200, 50)
    cluster.wait_until_healthy()
    wait_for_stamps(cluster)
    cluster.kill(*chain)
    restore_data_directories(cluster, chain[:1], work_directory)
    cluster.start(chain[0])
    return chain, content


@pytest.mark.parametrize("write_count", [20, 80])
def test_writes_discarded_by_a_confirm_never_return(cluster, work_directory, write_count):
    chain, content = restart_head_on_old_disk(cluster, work_directory)
    wait_until_accepted(cluster, "volume", "confirm", "disk", chain[0], "--accept-loss")
    write_blocks(cluster, content, 0, write_count)
    assert chain[0] in cluster.run_json("volume", "show", "disk")["data_loss"]
    cluster.start(*chain[1:])
    assert_replicas_converge(cluster, content)


def test_writes_discarded_by_a_removal_never_return(cluster, work_directory):
    chain, content = restart_head_on_old_disk(cluster, work_directory)
    remove_servers(cluster, chain[1:2])
    with start_read(cluster) as read:
        try:
            wait_until(lambda: "--accept-loss" in cluster.run("volume", "explain", "disk").stdout,
                       "the old disk is known")
            assert "--accept-loss" in cluster.run_failing("server", "remove", chain[2], "--force")
            assert read.poll() is None
        finally:
            cluster.run("server", "remove", chain[2], "--force", "--accept-loss")
    assert read.returncode == 0
    write_blocks(cluster, content, 0, 80)
    assert "Data loss:" in cluster.run("volume", "show", "disk").stdout
    readmit_servers(cluster, chain[1:])
    assert_replicas_converge(cluster, content)


def test_salvage_reports_the_loss_and_keeps_what_two_partial_replicas_hold(cluster):
    cluster.create_volume("disk")
    content = bytearray(write_data(cluster))
    assert "hold every write" in cluster.run_failing("volume", "salvage", "disk")
    chain = cluster.get_chain("disk")
    cluster.kill(chain[2])
    write_blocks(cluster, bytearray(content), 100, 30)
    # A temporary member would get the writes whose commit the survivor has not learned of yet.
    wait_for_stamps(cluster)
    cluster.kill(chain[1])
    write_blocks(cluster, content, 110, 5)
    cluster.kill(chain[0])
    cluster.start(chain[2])

    wait_until(lambda: cluster.get_status()["servers"]["up"] == 2, "two servers are up")
    assert chain[0] in cluster.run_failing("volume", "salvage", "disk", "--accept-loss")
    remove_servers(cluster, chain[:2])
    wait_until(lambda: "volume salvage" in cluster.run("volume", "explain", "disk").stdout,
               "the explanation names the command")
    report = cluster.run_json("volume", "salvage", "disk")
    assert not report["applied"] and not report["lacks_last_writes"]
    assert report["lost_write_count"] >= 30 and report["max_lost_bytes"] >= 30 * BLOCK_SIZE
    assert cluster.run_json("volume", "show", "disk")["data_loss"] == ""

    wait_until_accepted(cluster, "volume", "salvage", "disk", "--accept-loss")
    assert "salvaged" in cluster.run_json("volume", "show", "disk")["data_loss"]
    assert read_data(cluster) == content
    readmit_servers(cluster, chain[:2])
    assert_replicas_converge(cluster, content)


def test_salvage_continues_from_a_former_member_once_the_client_is_gone(cluster):
    cluster.create_volume("disk")
    content = bytearray(write_data(cluster))
    chain = cluster.get_chain("disk")
    cluster.kill(chain[2])
    write_data(cluster, size=MIB)
    with cluster.connect("disk"):
        cluster.kill(*chain[:2])
        remove_servers(cluster, chain[:2])
        cluster.start(chain[2])
        wait_until(lambda: "is attached" in cluster.run_failing(
            "volume", "salvage", "disk", "--accept-loss"), "the client prevents the salvage")
        cluster.kill("gateway-1")
    cluster.start("gateway-1")
    assert cluster.run_json("volume", "salvage", "disk")["lacks_last_writes"]
    assert cluster.run_json("volume", "salvage", "disk", "--accept-loss", "--force")["applied"]
    # This process is still the client that saw the lost writes.
    with cluster.connect("disk") as handle, pytest.raises(nbd.Error, match="EIO"):
        handle.pread(BLOCK_SIZE, 0)
    run_program("nbdcopy", cluster.get_nbd_uri("disk"), cluster.directory / "image")
    with open(cluster.directory / "image", "rb") as image:
        assert image.read(len(content)) == content


def save_metadata_store(cluster, work_directory):
    nodes = cluster.get_node_ids("config") + cluster.get_node_ids("etcd")
    cluster.kill(*nodes)
    save_data_directories(cluster, cluster.get_node_ids("etcd"), work_directory)
    cluster.start(*nodes)


def restore_metadata_store(cluster, work_directory):
    nodes = cluster.get_node_ids("config") + cluster.get_node_ids("etcd")
    cluster.kill(*nodes)
    restore_data_directories(cluster, cluster.get_node_ids("etcd"), work_directory)
    cluster.start(*nodes)
    wait_until(lambda: cluster.get_status()["config"]["rolled_back"], "the rollback is detected")


def can_read(client, volume):
    try:
        return client.connect(volume).pread(BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)
    except nbd.Error:
        return False


@pytest.mark.parametrize("method", METHODS)
def test_credential_that_the_store_has_forgotten_opens_nothing(cluster, work_directory, method):
    for tenant in ("acme", "other"):
        cluster.run("tenant", "create", tenant)
        cluster.create_volume(tenant, "1M", "--tenant", tenant)
    kept, revoked, suspended = (TlsClient(cluster, method, name, "acme")
                                for name in ("kept", "revoked", "suspended"))
    save_metadata_store(cluster, work_directory)
    forgotten = TlsClient(cluster, method, "forgotten", "acme")
    cluster.run("credential", "revoke", "revoked")
    cluster.create_volume("later")
    restore_metadata_store(cluster, work_directory)
    cluster.kill(*cluster.get_node_ids("storage"))
    cluster.start(*cluster.get_node_ids("storage"))

    assert cluster.run_json("config", "rebuild")["suspended_credential_count"] == 2
    wait_until(lambda: not can_read(kept, "acme"), "the gateway has the rebuilt credentials")
    assert not can_read(revoked, "acme")
    assert "catena credential resume" in cluster.run("status").stdout
    cluster.run("credential", "create", "forgotten", "--tenant", "other")
    cluster.run("credential", "resume", "kept")
    wait_until(lambda: can_read(kept, "acme"), "the resumed credential works")
    assert not can_read(revoked, "acme")
    assert not can_read(suspended, "acme")
    assert not can_read(forgotten, "other")

    shutil.rmtree(forgotten.directory)
    reissued = TlsClient(cluster, "x509", "forgotten", None)
    assert can_read(reissued, "other")
    cluster.run("credential", "revoke", "revoked")
    cluster.run("credential", "revoke", "suspended")
    # Only a gateway's first report to the new leader may take longer, and the refusals of the
    # clients above, which are listed for 30 s after the gateway has reported them.
    for problem in cluster.get_status()["problems"]:
        assert problem["kind"] in ("gateway_unknown", "credential_refused") or (
            (method, problem["kind"]) == ("x509", "credentials_lost")
            and "of 1 credentials" in problem["reason"] and "forgotten" in problem["reason"])
    wait_until(lambda: cluster.get_status()["problems"] == [], "the status lists no problem")


@pytest.mark.parametrize("is_in_saved_store", [False, True])
def test_deleted_volume_stays_deleted_after_a_rebuild(cluster, work_directory, is_in_saved_store):
    if not is_in_saved_store:
        save_metadata_store(cluster, work_directory)
    cluster.create_volume("secret", "1M")
    write_data(cluster, "secret", MIB)
    if is_in_saved_store:
        save_metadata_store(cluster, work_directory)
    holder = cluster.get_chain("secret")[0]
    cluster.kill(holder)
    cluster.run("volume", "delete", "secret", "--force")
    # The name is free once a server has confirmed the deletion.
    cluster.create_volume("secret", "2M")
    restore_metadata_store(cluster, work_directory)
    cluster.start(holder)
    wait_until_accepted(cluster, "config", "rebuild")

    assert [volume["size_bytes"] for volume in cluster.run_json("volume", "list")] == [2 * MIB]
    wait_until(lambda: all(server["state"] == "up" and server["used_bytes"] == 0
                           for server in cluster.run_json("server", "list")),
               f"{holder} has deleted its replica")


def rebuild_after_reuse_of_tenant_name(cluster, work_directory):
    """Returns the tenant of each volume."""
    save_metadata_store(cluster, work_directory)
    cluster.run("tenant", "create", "acme")
    cluster.create_volume("secret", "1M", "--tenant", "acme")
    write_data(cluster, "secret", MIB)
    holders = cluster.get_chain("secret")
    servers = cluster.get_node_ids("storage")
    # No server may learn of the deletion. If any node reported the holders' closed connections,
    # the leader would evaluate the volume again 3 s later and announce it to the other servers.
    cluster.kill("gateway-1")
    cluster.pause(*servers)
    cluster.kill(*servers)
    wait_until(lambda: cluster.get_status()["servers"]["up"] == 0, "no server is up")
    cluster.run("volume", "delete", "secret", "--force")
    cluster.start(*(server for server in servers if server not in holders))
    wait_until(lambda: cluster.get_status()["servers"]["up"] == 3, "the other servers are up")
    cluster.run("tenant", "delete", "acme")
    cluster.run("tenant", "create", "acme")
    cluster.create_volume("disk", "1M", "--tenant", "acme")
    restore_metadata_store(cluster, work_directory)
    cluster.start(*holders, "gateway-1")
    wait_until_accepted(cluster, "config", "rebuild")
    return {volume["name"]: volume["tenant"] for volume in cluster.run_json("volume", "list")}


def test_deleted_volume_does_not_return_to_a_later_tenant_of_the_same_name(make_cluster,
                                                                           work_directory):
    for attempt in range(4):
        cluster = make_cluster(servers=6, racks=6)
        (backup_directory := work_directory / f"backup{attempt}").mkdir()
        tenants = rebuild_after_reuse_of_tenant_name(cluster, backup_directory)
        if "secret" in tenants:
            break
        # The end of a holder's hold-down also announces the deletion, which leaves nothing to test.
        assert tenants == {"disk": "acme"}
        cluster.kill()
    assert tenants["disk"] == "acme" and tenants["secret"].startswith("acme-")
