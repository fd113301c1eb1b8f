"""After an old disk has cost a commit, the etcd member that still has it must not be believed."""
import tomllib
from pathlib import Path

import pytest

import json
import shutil
import subprocess
from harness import CONFIG_NODES, HEAL_TIMEOUT, wait_until
from metadata_support import (ETCD_NODES, get_etcd_directories, list_names_at_replica,
                              rebuild_metadata_store, save_metadata_store, wait_for_status)


def run_etcdctl(cluster, node, *arguments):
    node_file = Path(cluster.get_node("config-1")["config_file"])
    replica = tomllib.loads(node_file.read_text())["config_replicas"][ETCD_NODES.index(node)]
    directory = node_file.parent
    return subprocess.run(
        [shutil.which("etcdctl"), f"--endpoints=https://{replica['etcd_client_address']}",
         f"--cacert={directory}/ca.pem", f"--cert={directory}/certificate.pem",
         f"--key={directory}/private-key.pem", *arguments],
        env={"ETCDCTL_API": "3"}, capture_output=True, text=True, timeout=30).stdout


def is_raft_leader(cluster, node):
    status = json.loads(run_etcdctl(cluster, node, "endpoint", "status", "-w", "json"))[0]["Status"]
    return status["leader"] == status["header"]["member_id"]


@pytest.mark.parametrize("is_disk_old", [True, False], ids=["old_disk", "control"])
def test_members_agree_after_rebuild(cluster, is_disk_old):
    """The member on the old disk votes twice in one Raft term, so two different logs match by term
    and index. The third member applies later commits to other content until it is evicted.
    No config replica may lead on that content."""
    cluster.run_command("volume", "create", "a", "--size", "4M")
    save_metadata_store(cluster)
    lagging, current, restored = sorted(ETCD_NODES,
                                        key=lambda node: not is_raft_leader(cluster, node))
    cluster.kill(lagging)
    cluster.run_command("volume", "create", "b", "--size", "4M")
    cluster.kill(current, restored)
    if is_disk_old:
        path = get_etcd_directories(cluster)[restored]
        shutil.rmtree(path)
        shutil.copytree(cluster.directory / f"saved-{restored}", path)
    cluster.start(lagging, restored)
    if wait_for_status(cluster, lambda status: status["config"]["rolled_back"], 10):
        rebuild_metadata_store(cluster)
    cluster.run_command("volume", "delete", "a")
    cluster.run_command("volume", "create", "c", "--size", "4M")
    cluster.start(current)

    # An ordinary restart of all config replicas, in which the third member's replica is first.
    replica = current.replace("etcd", "config")
    cluster.kill(*CONFIG_NODES[:3])
    cluster.start(replica)
    answers = set()

    def collect_answer():
        answers.add(list_names_at_replica(cluster, replica))
        return answers - {None}

    wait_until(collect_answer, HEAL_TIMEOUT)
    assert answers - {None} == {("b", "c")}

    def has_equal_members():
        cluster.run_process("dev", "start", "--dir", cluster.directory)  # As systemd does.
        keys = {run_etcdctl(cluster, node, "get", "--prefix", "--keys-only", "log/")
                for node in ETCD_NODES}
        return len(keys) == 1 and keys != {""}

    if not wait_until(has_equal_members, HEAL_TIMEOUT):
        # After a further election the logs differ in their terms, and etcd itself aborts.
        log = (cluster.directory / "logs" / f"{current}.log").read_text()
        status = cluster.run_process("status").stdout
        if (is_disk_old and log[-4096:].count("failed to publish local member") > 1
                and "was replaced" not in log):
            assert status.count("Problem:") == 1, status
            assert f'{current} is in the state "unavailable"' in status, status
            lagging_keys, restored_keys = (
                run_etcdctl(cluster, node, "get", "--prefix", "--keys-only", "log/")
                for node in (lagging, restored))
            assert lagging_keys == restored_keys != ""
            # Not strict: it depends on the lengths of the two Raft logs when the member returns.
            pytest.xfail("see Known issues in README.md")
        assert "conflict with committed entry" in log, status
