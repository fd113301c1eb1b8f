"""Deletion protection, labels, renaming, the size warning, and the metadata's backup."""

import json

from admin_api import AdminApi
from harness import CONFIG_NODES, IO_TIMEOUT, require_condition, wait_until
from metadata_support import (fill_volume, list_volume_names, read_characters,
                              rebuild_metadata_store, replace_metadata_store, save_metadata_store)
from packet_filter import end_partition, list_hosts, start_partition


def test_protection_and_labels(cluster):
    cluster.run("volume", "create", "db", "--size", "1M", "--count", 2, "--label", "tier=gold")
    cluster.run("volume", "update", "db0", "--protect", "--label", "owner=a=b ü", "--label", "x=")
    cluster.run("volume", "update", "db0", "--remove-label", "x")
    assert cluster.run_json("volume", "show", "db0")["labels"] == {"owner": "a=b ü", "tier": "gold"}
    for selector, expected in (("tier", ["db0", "db1"]), ("owner=a=b ü", ["db0"]), ("tier=g", [])):
        assert [volume["name"] for volume in
                cluster.run_json("volume", "list", "--label", selector)] == expected
    for label in ("novalue", "=x", "a=\n", "a=" + "x" * 1024):
        assert "label" in cluster.run_failing("volume", "update", "db1", "--label", label)

    for arguments in (["db0"], ["db0", "--force"], ["db", "--count", 2, "--force"]):
        assert "protected from deletion" in cluster.run_failing("volume", "delete", *arguments)
    assert list_volume_names(cluster) == ["db0", "db1"]
    cluster.run("volume", "update", "db0", "--unprotect")
    cluster.run("volume", "delete", "db", "--count", 2)


def test_volume_that_no_three_servers_can_hold_gets_a_warning(cluster):
    assert cluster.run("volume", "create", "small", "--size", "32M").stderr == ""
    assert "cannot be filled" in cluster.run("volume", "create", "large", "--size", "1G").stderr
    assert "cannot be filled" in cluster.run("volume", "resize", "small", "1G").stderr


def test_names_are_exchanged_only_without_clients_and_once_every_gateway_knows(cluster):
    for name in "ab":
        cluster.run("volume", "create", name, "--size", "1M")
        fill_volume(cluster, name, name)
    require_condition(cluster.wait_for_health(), "the gateways are not registered")
    client = cluster.connect_client("a")
    client.read_data(0)
    assert "without clients" in cluster.run_failing("volume", "rename", "a", "old")
    assert "already exists" in cluster.run_failing("volume", "rename", "a", "b")
    client.close_connection()
    assert wait_until(lambda: not cluster.run_json("volume", "show", "a")["attached_gateways"],
                      IO_TIMEOUT)

    # The gateway still has the first volume in its cache as "a".
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "config"))
    cluster.run("volume", "rename", "a", "old")
    assert "may still know" in cluster.run_failing("volume", "rename", "b", "a")
    cluster.kill(*CONFIG_NODES)
    cluster.start(*CONFIG_NODES)
    assert "may still know" in cluster.run_failing("volume", "create", "a", "--size", "1M")
    end_partition()
    assert wait_until(lambda: cluster.try_command("volume", "rename", "b", "a"), 4 * IO_TIMEOUT)
    with cluster.connect("a") as handle:
        assert handle.pread(512, 0) == b"b" * 512
    assert read_characters(cluster, "old").startswith("a")


def test_backup_restores_what_a_rebuild_cannot(cluster):
    backup, key_directory = cluster.directory / "backup.json", cluster.directory / "keys"
    key_directory.mkdir()
    for tenant in ("acme", "empty"):
        cluster.run("tenant", "create", tenant, "--quota", "1G")
    cluster.run("credential", "create", "vm", "--tenant", "acme",
                "--psk-file", key_directory / "keys.psk")
    for identity in ("before", "after"):
        cluster.run("credential", "create", identity, "--tenant", "acme")
    cluster.run("credential", "revoke", "before")
    cluster.run("volume", "create", "v", "--size", "1M", "--tenant", "acme", "--protect",
                "--label", "a=b")
    cluster.run("recovery", "set", "recovery.zone_bandwidth", "123M")
    cluster.run("token", "create", "t", "--tenant", "acme", "--dir", cluster.directory / "token")
    settings = cluster.run_json("recovery", "settings")
    cluster.run("config", "backup", backup)
    assert backup.stat().st_mode & 0o077 == 0
    assert "already exists" in cluster.run_failing("config", "backup", backup)
    assert "lost nothing" in cluster.run_failing("config", "restore", backup)
    cluster.run("credential", "revoke", "after")

    replace_metadata_store(cluster, is_restored=False)
    rebuild_metadata_store(cluster)
    other = cluster.directory / "other.json"
    for text, expected in ((backup.read_text()[:-9], "not a complete file"),
                           (json.dumps({**json.loads(backup.read_text()), "cluster_id": "1"}),
                            "cluster_id")):
        other.write_text(text)
        assert expected in cluster.run_failing("config", "restore", other)
    assert cluster.run_json("config", "restore", backup)["restored_count"] >= 4
    assert cluster.run_json("config", "restore", backup)["restored_count"] == 0

    assert {tenant["name"]: tenant["quota_bytes"] for tenant in cluster.run_json("tenant", "list")
            } == {"acme": 1 << 30, "empty": 1 << 30, "default": 0}
    volume = cluster.run_json("volume", "show", "v")
    assert (volume["labels"], volume["deletion_protection"]) == ({"a": "b"}, True)
    assert cluster.run_json("recovery", "settings") == settings
    assert cluster.run_json("token", "list") == []
    assert [(entry["identity"], entry["state"]) for entry in cluster.run_json("credential", "list")
            ] == [("vm", "suspended")]
    assert [problem["command"] for problem in cluster.get_status()["problems"]
            if problem["kind"] == "credentials_suspended"] == ["catena credential list"]
    assert "by its identity" in cluster.run_failing("credential", "resume", "--all")
    cluster.run("credential", "resume", "vm")
    machine = cluster.start_vm("v", "gateway-1", "--tls-dir", key_directory, "--psk-identity", "vm")
    assert machine.try_write("a")


def test_restored_store_does_not_revive_a_revoked_token(cluster):
    directory = cluster.directory / "token"
    cluster.run("volume", "create", "v", "--size", "1M")
    cluster.run("token", "create", "t", "--all-tenants", "--dir", directory)
    save_metadata_store(cluster)
    cluster.run("token", "revoke", "t")
    cluster.run("volume", "create", "later", "--size", "1M")
    replace_metadata_store(cluster, is_restored=True)
    api = AdminApi(cluster)
    api.token = (directory / "api.token").read_text().strip()
    assert api.send("POST", "/v1/config/rebuild").status == 503
    rebuild_metadata_store(cluster)
    assert api.send("GET", "/v1/volumes").status == 401
