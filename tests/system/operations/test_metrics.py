"""Prometheus metrics and the alert rules."""

import re

import pytest

from admin_api import scrape_metrics
from cluster import MIB, REPOSITORY, run_program, wait_until

pytestmark = pytest.mark.host_environment

RULES_FILE = REPOSITORY / "packaging/prometheus/alerts.yml"


def test_promtool_accepts_the_rules_and_each_alert_has_a_runbook():
    run_program("promtool", "check", "rules", RULES_FILE)
    run_program("promtool", "test", "rules", RULES_FILE.with_name("alerts_test.yml"))
    alerts = re.findall(r"- alert: (\w+)", RULES_FILE.read_text())
    sections = re.findall(r"^### (Catena\w+)$", (REPOSITORY / "docs/runbook.md").read_text(), re.M)
    assert alerts and sorted(alerts) == sorted(sections)


def test_every_role_serves_valid_metrics_that_cover_the_rules(make_cluster):
    cluster = make_cluster(servers=6)
    cluster.run("volume", "create", "v", "--size", "1G", "--count", 4)
    with cluster.connect("v0") as handle:
        handle.pwrite(b"x" * (16 * MIB), 0)
    # A heal deadline exists only while there is something to heal.
    cluster.run("recovery", "set", "recovery.zone_bandwidth", "256K")
    cluster.run("recovery", "set", "recovery.priority", "false")
    victim = cluster.get_chain("v0")[0]
    cluster.kill(victim)
    cluster.run("server", "remove", victim)
    nodes = [node for node in cluster.ps() if node["role"] != "etcd" and node["pid"]]

    for node in nodes:
        text = scrape_metrics(node)
        assert f'catena_node_info{{node="{node["id"]}"}} 1' in text
        run_program("promtool", "check", "metrics", input=text)

    missing = set(re.findall(r"catena_\w+", RULES_FILE.read_text()))

    def is_every_metric_seen():
        for node in nodes:
            missing.difference_update(re.findall(r"^catena_\w+", scrape_metrics(node), re.M))
        return not missing

    wait_until(is_every_metric_seen, "every metric of the rules is served")
    text = "".join(scrape_metrics(node) for node in nodes)
    assert text.splitlines().count("catena_config_is_leader 1") == 1
    assert sum(map(int, re.findall(r'^catena_volumes\{health="\w+"\} (\d+)', text, re.M))) == 4


def test_storage_servers_measure_the_latency_of_their_syncs_and_reads(cluster):
    cluster.create_volume("data")
    with cluster.connect("data") as handle:
        for _ in range(10):
            handle.pwrite(b"x" * 4096, 0)
            handle.pread(4096, 0)
    chain = cluster.get_chain("data")
    assert all(cluster.get_metric(server, "storage_sync_seconds_count") >= 10 for server in chain)
    assert sum(cluster.get_metric(server, "storage_read_seconds_count") for server in chain) >= 10
