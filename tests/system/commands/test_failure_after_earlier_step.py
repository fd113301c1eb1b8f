"""A command that fails after one of its requests has taken effect says so in its error line."""
import json
import subprocess

import pytest

from harness import COMMAND_TIMEOUT, CONFIG_NODES, HEAL_TIMEOUT, require_condition, wait_until
from metadata_support import (fill_volume, rebuild_metadata_store, replace_metadata_store,
                              require_server_count, require_status)

UNCERTAIN_PREFIXES = ("catena: pending: ", "catena: outcome unknown: ")
CONFIG_REPLICAS = [node for node in CONFIG_NODES if node.startswith("config")]


def get_mode(cluster, server):
    return next(entry["mode"] for entry in cluster.run_json("server", "list")
                if entry["id"] == server)


@pytest.mark.parametrize("is_committed", [True, False], ids=["outage_during_wait", "control"])
def test_failed_drain_has_no_effect(start_cluster, is_committed):
    cluster = start_cluster(server_count=4)
    cluster.run_command("volume", "create", "v", "--size", "1M")
    fill_volume(cluster, "v", "A")
    cluster.run_command("recovery", "pause")  # Stands in for a long copy.
    server = cluster.get_chain("v")[0]
    if not is_committed:
        cluster.kill(*CONFIG_REPLICAS)
    command = subprocess.Popen([cluster.binary, "server", "drain", server, "--wait"], text=True,
                               env=cluster.environment, stderr=subprocess.PIPE)
    if is_committed:
        require_condition(wait_until(lambda: get_mode(cluster, server) == "draining", HEAL_TIMEOUT),
                          "the drain has not started")
        cluster.kill(*CONFIG_REPLICAS)
    error_text = command.communicate(timeout=COMMAND_TIMEOUT)[1]
    require_condition(command.returncode == 1, f"returncode={command.returncode}")
    cluster.start(*CONFIG_REPLICAS)
    require_status(cluster, lambda status: status["servers"]["up"] == 4, "servers.up == 4")

    if not error_text.startswith(UNCERTAIN_PREFIXES):
        assert get_mode(cluster, server) == "active", f"stderr={error_text!r}"


@pytest.mark.parametrize("damaged_index", [-1, 0], ids=["last_record", "control_first_record"])
def test_failed_restore_has_no_effect(cluster, work_directory, damaged_index):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    for tenant in ("first", "second"):
        cluster.run_command("tenant", "create", tenant, "--quota", "1G")
    path = work_directory / "backup.json"
    cluster.run_command("config", "backup", path)
    backup = json.loads(path.read_text())
    backup["records"][damaged_index]["value"] = "!"
    path.write_text(json.dumps(backup))
    replace_metadata_store(cluster, is_restored=False)
    require_server_count(cluster, 3)
    rebuild_metadata_store(cluster)
    expected_tenants = cluster.run_json("tenant", "list")

    result = cluster.run_process("config", "restore", path)

    require_condition(result.returncode == 1, f"result={result}")
    if not result.stderr.startswith(UNCERTAIN_PREFIXES):
        assert cluster.run_json("tenant", "list") == expected_tenants, f"stderr={result.stderr!r}"
