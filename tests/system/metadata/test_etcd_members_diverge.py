"""After an old disk has cost a commit, the etcd member that still has it must not be believed."""
import tomllib
from pathlib import Path

import pytest

import http.client
import json
import shutil
import ssl
import subprocess
from harness import CONFIG_NODES, HEAL_TIMEOUT, require_condition, wait_until
from metadata_support import (ETCD_NODES, get_etcd_directories, list_names_at_replica,
                              list_volume_names, rebuild_metadata_store, require_status,
                              save_metadata_store, wait_for_status)


def get_member_access(cluster, node):
    """Returns the client address of the member, and the directory of a client's certificate."""
    node_file = Path(cluster.get_node("config-1")["config_file"])
    replica = tomllib.loads(node_file.read_text())["config_replicas"][ETCD_NODES.index(node)]
    return replica["etcd_client_address"], node_file.parent


def append_raft_entries(cluster, node, entry_count):
    """Deletes an absent key, which takes a Raft index and no revision."""
    address, directory = get_member_access(cluster, node)
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "certificate.pem", directory / "private-key.pem")
    connection = http.client.HTTPSConnection(address, context=context, timeout=30)
    for _ in range(entry_count):
        connection.request("POST", "/v3/kv/deleterange", '{"key": "YWJzZW50"}')
        connection.getresponse().read()
    connection.close()


def run_etcdctl(cluster, node, *arguments):
    address, directory = get_member_access(cluster, node)
    return subprocess.run(
        [shutil.which("etcdctl"), f"--endpoints=https://{address}",
         f"--cacert={directory}/ca.pem", f"--cert={directory}/certificate.pem",
         f"--key={directory}/private-key.pem", *arguments],
        env={"ETCDCTL_API": "3"}, capture_output=True, text=True, timeout=30).stdout


def get_member_status(cluster, node):
    """Returns None if the member does not answer."""
    output = run_etcdctl(cluster, node, "endpoint", "status", "-w", "json")
    return (json.loads(output or "null") or [{}])[0].get("Status")


def is_raft_leader(cluster, node):
    status = get_member_status(cluster, node)
    return status["leader"] == status["header"]["member_id"]


def raise_raft_term(cluster, nodes, expected_term):
    """Passes the Raft leadership between the two `nodes`."""
    def pass_leadership():
        statuses = [get_member_status(cluster, node) for node in nodes]
        for other, status in zip(reversed(nodes), statuses):
            if status and status["header"]["member_id"] != status.get("leader"):
                run_etcdctl(cluster, other, "move-leader", f"{status['header']['member_id']:x}")
        return all(status and status["raftTerm"] >= expected_term for status in statuses)

    require_condition(wait_until(pass_leadership, HEAL_TIMEOUT), "the Raft term did not rise")


def save_started_members(cluster):
    """The copy of a member that has not finished its first start would be replaced, not used."""
    require_condition(
        wait_until(lambda: all(get_member_status(cluster, node) for node in ETCD_NODES),
                   HEAL_TIMEOUT), "an etcd member did not start")
    save_metadata_store(cluster)


def restore_member(cluster, node):
    path = get_etcd_directories(cluster)[node]
    shutil.rmtree(path)
    shutil.copytree(cluster.directory / f"saved-{node}", path)


def has_equal_members(cluster):
    cluster.run_process("dev", "start", "--dir", cluster.directory)  # As systemd does.
    keys = {run_etcdctl(cluster, node, "get", "--prefix", "--keys-only", "log/")
            for node in ETCD_NODES}
    return len(keys) == 1 and keys != {""}


@pytest.mark.parametrize("is_disk_old", [True, False], ids=["old_disk", "control"])
def test_members_agree_after_rebuild(cluster, is_disk_old):
    """The member on the old disk votes twice in one Raft term, so two different logs match by term
    and index. The third member applies later commits to other content until it is evicted.
    No config replica may lead on that content."""
    cluster.run_command("volume", "create", "a", "--size", "4M")
    save_started_members(cluster)
    lagging, current, restored = sorted(ETCD_NODES,
                                        key=lambda node: not is_raft_leader(cluster, node))
    cluster.kill(lagging)
    cluster.run_command("volume", "create", "b", "--size", "4M")
    cluster.kill(current, restored)
    if is_disk_old:
        restore_member(cluster, restored)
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

    assert wait_until(lambda: has_equal_members(cluster), HEAL_TIMEOUT), \
        cluster.run_process("status").stdout


@pytest.mark.parametrize("lost_entry_count", [20, 1000])
def test_member_that_rejects_the_raft_log_is_replaced(cluster, lost_entry_count):
    """The third member has committed entries at whose indexes the others have a later Raft term,
    or no entry yet. It accepts no further entry, and never serves."""
    cluster.run_command("volume", "create", "a", "--size", "4M")
    save_started_members(cluster)
    lagging, current, restored = sorted(ETCD_NODES,
                                        key=lambda node: not is_raft_leader(cluster, node))
    cluster.kill(lagging)
    cluster.run_command("volume", "create", "b", "--size", "4M")
    cluster.kill(*CONFIG_NODES[:3])
    append_raft_entries(cluster, current, lost_entry_count)
    last_term = get_member_status(cluster, current)["raftTerm"]
    cluster.kill(current, restored)
    restore_member(cluster, restored)
    cluster.start(lagging, restored)
    raise_raft_term(cluster, (lagging, restored), last_term + 1)
    cluster.start(*CONFIG_NODES[:3])
    require_status(cluster, lambda status: status["config"]["rolled_back"], "config.rolled_back")
    rebuild_metadata_store(cluster)
    cluster.start(current)

    assert wait_until(lambda: has_equal_members(cluster), HEAL_TIMEOUT), \
        cluster.run_process("status").stdout
    assert list(Path(get_etcd_directories(cluster)[current]).glob("replaced-*/member/snap/db"))
    assert list_volume_names(cluster) == ["a", "b"]


def test_changes_resume_after_a_member_with_a_later_raft_term_returns(cluster):
    """Its log counts as the latest, so it can be elected, but the others reject its entries."""
    save_started_members(cluster)
    lagging, current, restored = sorted(ETCD_NODES,
                                        key=lambda node: not is_raft_leader(cluster, node))
    cluster.kill(lagging)
    cluster.run_command("volume", "create", "b", "--size", "4M")
    append_raft_entries(cluster, current, 1000)
    first_term = get_member_status(cluster, current)["raftTerm"]
    raise_raft_term(cluster, (current, restored), first_term + 8)
    cluster.kill(*CONFIG_NODES)
    restore_member(cluster, restored)
    cluster.start(lagging, restored)
    raise_raft_term(cluster, (lagging, restored), first_term + 1)
    cluster.start(*CONFIG_NODES[:3])
    require_status(cluster, lambda status: status["config"]["rolled_back"], "config.rolled_back")
    rebuild_metadata_store(cluster)
    # Without a running leader, its log wins the next election.
    cluster.kill(lagging, restored)
    log = cluster.directory / "logs" / f"{current}.log"
    log.write_text("")
    cluster.start(current, lagging)
    wait_until(lambda: "failed to publish local member" in log.read_text(), HEAL_TIMEOUT)
    cluster.start(restored)

    # Three attempts start after 6, 12 and 24 s, and each probes the three members for 1 s.
    assert wait_until(lambda: cluster.try_command("volume", "update", "b", "--iops-limit", 1000),
                      HEAL_TIMEOUT)
    cluster.run_command("volume", "create", "c", "--size", "4M")
    assert wait_until(lambda: has_equal_members(cluster), HEAL_TIMEOUT)
    assert list_volume_names(cluster) == ["b", "c"]
