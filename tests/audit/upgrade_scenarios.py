"""Upgrades from an earlier release, under the recorded load."""

import signal
from pathlib import Path

import scenarios
from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from operator_client import wait_until
from transient_faults import record_fault, stop_nodes

CURRENT_FORMAT = 4
NODES_PER_STEP = 3
MIXED_VERSION_SCENARIOS = [
    scenarios.kill_cluster, scenarios.wipe_two_members, scenarios.wipe_survivor,
    scenarios.wipe_during_catch_up, scenarios.roll_back_server, scenarios.isolate_tail_with_reader,
    scenarios.remove_isolated_server, scenarios.stop_config_service, scenarios.damage_blocks]


def install_release(run: AuditRun, binary: Path) -> None:
    # A later scenario may return a server on a disk from before the upgrade.
    scenarios.save_snapshots(run, run.choose_nodes(2, "storage"))
    link = run.cluster.binary.with_suffix(".new")
    link.symlink_to(binary)
    link.replace(run.cluster.binary)


def upgrade_after_crash(run: AuditRun, binary: Path) -> None:
    """Kill the previous release while a replica is behind, and continue with `binary`."""
    cluster = run.cluster
    install_release(run, binary)
    with record_fault(run, "upgrade", list(cluster.nodes)):
        cluster.stop_nodes(run.choose_chain()[:1])
        run.sleep_randomly(1, 3)
        cluster.stop_nodes(list(cluster.nodes))
        cluster.run_dev("up")
        cluster.stopped_nodes.clear()


def get_format(run: AuditRun) -> int:
    """Return 0 without a leader, or if the leader's release reports no format."""
    return int((run.cluster.get_status() or {"config": {}})["config"].get("format", 0))


def upgrade_during_faults(run: AuditRun, binary: Path) -> None:
    """Restart the gateways, and then the other nodes in random order, among other faults."""
    cluster = run.cluster
    other_nodes = cluster.list_nodes("storage", "config")
    run.random.shuffle(other_nodes)
    steps = [cluster.list_nodes("gateway"), *(other_nodes[index:index + NODES_PER_STEP] for index
                                              in range(0, len(other_nodes), NODES_PER_STEP))]
    cluster.old_nodes = {node for nodes in steps for node in nodes}
    install_release(run, binary)
    for nodes in steps:
        def restart_nodes() -> None:
            for node in nodes:
                with stop_nodes(run, [node], run.random.choice([signal.SIGTERM, signal.SIGKILL])):
                    with run.record_event("upgrade", node=node):
                        cluster.old_nodes.remove(node)

        if get_format(run) == CURRENT_FORMAT:
            run.record_failure(f"the zone has format={CURRENT_FORMAT} despite {cluster.old_nodes}")
        scenarios.overlap_faults(run, restart_nodes)
        run.wait_for_healing()
        scenario = run.random.choice(MIXED_VERSION_SCENARIOS)
        with run.record_event("scenario", function=scenario.__name__):
            scenario(run)
        run.wait_for_healing()
    wait_until(lambda: get_format(run) == CURRENT_FORMAT, HEAL_TIMEOUT_SECONDS,
               f"format={CURRENT_FORMAT}")


UPGRADES = {"rolling": upgrade_during_faults, "crash": upgrade_after_crash}
