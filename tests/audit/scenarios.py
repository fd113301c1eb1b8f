"""Sequences of faults. Each starts on a healed cluster and ends with every node running."""

import contextlib
import signal
import time
from typing import Any, Callable

from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from operator_client import AuditError, wait_until
from transient_faults import (TRANSIENT_FAULTS, Fault, choose_victims, delay_flushes,
                              filter_links, inject_immediately, isolate_config_hosts,
                              partition_nodes, pause_nodes, record_fault, reset_connections,
                              stop_nodes)

# Long enough for the disk requests of a paused process to complete.
DISK_IDLE_SECONDS = 0.2

DiskFault = Callable[[AuditRun, list[str]], None]


def overlap_faults(run: AuditRun, action: Callable[[], None] = lambda: None) -> None:
    """Start and end transient faults in random order, and call `action` once among them."""
    active_faults: list[contextlib.ExitStack] = []
    remaining_count = run.random.randint(4, 10)
    action_step = run.random.randrange(remaining_count)
    for step in range(2 * remaining_count):
        if step == action_step:
            action()
        if remaining_count and run.random.randrange(3) >= len(active_faults):
            remaining_count -= 1
            active_faults.append(contextlib.ExitStack())
            inject_fault = run.random.choice(TRANSIENT_FAULTS)
            active_faults[-1].enter_context(inject_fault(run, choose_victims(run)))
        else:
            active_faults.pop(run.random.randrange(len(active_faults))).close()
        run.sleep_randomly(0, run.random.choice([0.5, 2, 4]))


def fail_one_server(run: AuditRun) -> None:
    """Fail a server, at times for longer than its hold-down, and watch the other volumes."""
    server = run.choose_chain()[0]
    untouched = [name for name, chain in run.cluster.get_chains().items() if server not in chain]
    with run.record_event("baseline", untouched_volumes=untouched):
        time.sleep(2)
    with run.random.choice(TRANSIENT_FAULTS)(run, [server]):
        with run.record_event("untouched", untouched_volumes=untouched):
            time.sleep(run.random.choice([3, 3, 12]))


def measure_untouched_latency(run: AuditRun) -> None:
    """Compare each phase of a fault with the time before it. This needs an idle machine."""
    def record_phase(name: str, seconds: float) -> None:
        with run.record_event(f"latency {name}", untouched_volumes=untouched):
            time.sleep(seconds)

    for inject_fault in [stop_nodes, pause_nodes, partition_nodes] * 2:
        server = run.choose_chain()[0]
        untouched = [name for name, chain in run.cluster.get_chains().items()
                     if server not in chain]
        record_phase("control", 2)
        record_phase("baseline", 2)
        with inject_fault(run, [server]):
            record_phase("onset", 1.5)
            record_phase("outage", 2)
        record_phase("heal", 2)
        run.wait_for_healing()


def isolate_tail_with_reader(run: AuditRun) -> None:
    """Cut off the servers from which one gateway reads, while the other gateway writes."""
    chain = run.cluster.get_chains()[run.random.choice(run.volumes)]
    with partition_nodes(run, [*chain[-run.random.randint(1, 2):], run.reader_gateway]):
        run.sleep_randomly(3, 5)


def isolate_tail_from_servers(run: AuditRun) -> None:
    """Leave a tail to the reading gateway alone, which may or may not hear of its removal."""
    cluster, reader = run.cluster, run.reader_gateway
    for hidden_roles in (["storage"], ["config"], []):
        tail = cluster.get_chains()[run.random.choice(run.volumes)][-1]
        peers = [node for node in cluster.nodes if node not in (tail, reader)]
        hidden_nodes = [node for node in cluster.list_nodes(*hidden_roles) if node != tail]
        with contextlib.ExitStack() as faults:
            faults.enter_context(filter_links(run, "partial partition", [tail], peers, "drop"))
            if hidden_nodes:
                faults.enter_context(filter_links(run, "partial partition", hidden_nodes, [reader],
                                                  "drop", is_one_way=run.random.random() < 0.5))
            run.sleep_randomly(1.5, 3)
        run.wait_for_healing()


def remove_isolated_server(run: AuditRun) -> None:
    """Remove a server that still runs beside a reading gateway, and readmit it later."""
    server = run.cluster.get_chains()[run.random.choice(run.volumes)][-1]
    with partition_nodes(run, [server, run.reader_gateway]):
        run.sleep_randomly(0, 3)
        with record_fault(run, "remove", [server]):
            run.cluster.run_command("server", "remove", server)
        run.sleep_randomly(1, 5)
    run.wait_for_clients()
    run.cluster.run_command("server", "add", server)


def drain_server(run: AuditRun) -> None:
    """Move a server's replicas during other faults, and let rebalancing refill it afterwards."""
    server = run.choose_chain()[0]
    with record_fault(run, "drain", [server]):
        run.cluster.run_command("server", "drain", server)
        overlap_faults(run)
        run.cluster.run_command("server", "drain", server, "--wait")
    run.cluster.run_command("server", "add", server)


def damage_blocks(run: AuditRun) -> None:
    """Damage one member's data, and then lose another, so that the damaged one is a source."""
    damaged, victim = run.choose_chain()[:2]
    with record_fault(run, "bit rot", [damaged]) as details:
        details["block_count"] = run.cluster.damage_blocks(damaged, run.random)
    run.sleep_randomly(1, 3)
    restart_on_disk(run, [victim], wipe_nodes)
    run.wait_for_healing()
    # Later scenarios assume three intact copies, and a scrub takes minutes at this budget.
    restart_on_disk(run, [damaged], wipe_nodes)


def kill_cluster(run: AuditRun) -> None:
    with stop_nodes(run, list(run.cluster.nodes)):
        run.sleep_randomly(0, 2)


def wipe_nodes(run: AuditRun, node_ids: list[str]) -> None:
    with record_fault(run, "wipe", node_ids):
        for node_id in node_ids:
            run.cluster.wipe_node(node_id)


def roll_back_nodes(run: AuditRun, node_ids: list[str]) -> None:
    with record_fault(run, "rollback", node_ids):
        for node_id in node_ids:
            run.cluster.restore_snapshot(node_id)


def restart_on_disk(run: AuditRun, node_ids: list[str], replace_disk: DiskFault) -> None:
    with stop_nodes(run, node_ids):
        replace_disk(run, node_ids)


def save_snapshots(run: AuditRun, node_ids: list[str]) -> None:
    """Copy running nodes' disks. A short pause changes no epoch, so the copy looks current."""
    with pause_nodes(run, node_ids):
        time.sleep(DISK_IDLE_SECONDS)
        for node_id in node_ids:
            run.cluster.save_snapshot(node_id)
    run.wait_for_healing()


def wipe_two_members(run: AuditRun) -> None:
    """Leave one copy, which must hold every acknowledged write."""
    victims = run.choose_chain()[:2]
    with stop_nodes(run, victims):
        wipe_nodes(run, victims)
        run.sleep_randomly(0, 3)


def wipe_survivor(run: AuditRun) -> None:
    """Lose the only member that stayed in its chain, whose writes must have a second copy."""
    survivor, *others = run.choose_chain()
    with run.random.choice([stop_nodes, pause_nodes, partition_nodes])(run, others):
        run.sleep_randomly(2, 6)
        run.cluster.stop_nodes([survivor])
        wipe_nodes(run, [survivor])
    run.sleep_randomly(0, 2)
    run.cluster.start_nodes([survivor])


def wipe_during_catch_up(run: AuditRun) -> None:
    """Lose a full member while a returning one still lacks writes."""
    returning, victim = run.choose_chain()[:2]
    with stop_nodes(run, [returning]):
        run.sleep_randomly(3, 6)
    run.sleep_randomly(0, 1.5)
    restart_on_disk(run, [victim], wipe_nodes)


def roll_back_server(run: AuditRun) -> None:
    """Return a server on an old disk, possibly from much earlier, during further faults."""
    victims = run.choose_chain()[:1]
    if run.random.random() < 0.5 or not run.cluster.get_snapshot_directory(victims[0]).exists():
        save_snapshots(run, victims)
    overlap_faults(run, lambda: restart_on_disk(run, victims, roll_back_nodes))


def wipe_server(run: AuditRun) -> None:
    """Lose one server at a random point of a series of other faults."""
    victims = run.choose_chain()[:1]
    overlap_faults(run, lambda: restart_on_disk(run, victims, wipe_nodes))


def roll_back_cluster(run: AuditRun) -> None:
    """Lose acknowledged writes on purpose, against the assumptions. The checker must fail."""
    servers = run.cluster.list_nodes("storage", "config", "etcd")
    with stop_nodes(run, list(run.cluster.nodes)):
        for node_id in servers:
            run.cluster.save_snapshot(node_id)
    run.wait_for_healing()
    with stop_nodes(run, list(run.cluster.nodes)):
        roll_back_nodes(run, servers)


def stop_joined_members(run: AuditRun, volumes: list[str],
                        faults: contextlib.ExitStack) -> set[str]:
    """Stop the running members of `volumes` until `faults` closes, and return their volumes."""
    moved_volumes: set[str] = set()
    while True:
        chains = {volume["name"]: [member["server"] for member in volume["chain"]]
                  for volume in run.cluster.list_unverified_volumes()}
        joined = {server for name in volumes for server in chains[name]} - run.cluster.stopped_nodes
        if not joined:
            return moved_volumes
        moved_volumes.update(name for name in volumes if joined.intersection(chains[name]))
        faults.enter_context(stop_nodes(run, sorted(joined)))


def run_lone_member(run: AuditRun, replace_disk: DiskFault, needs_disk_copy: bool) -> None:
    """Run one member alone on a replaced disk. Its volumes must neither answer nor change."""
    cluster = run.cluster
    own_chains: list[list[str]] = []
    while not own_chains:  # Rebalancing may have moved all volumes off the chosen member.
        member = run.choose_chain()[0]
        if needs_disk_copy:
            save_snapshots(run, [member])
        chains = cluster.get_chains()
        own_chains = [chain for chain in chains.values() if member in chain]
    servers = run.random.choice([run.random.choice(own_chains), cluster.list_nodes("storage")])
    stalled = [name for name, chain in chains.items() if set(chain) <= set(servers)]
    # Restarted gateways and config replicas remember nothing that could expose the old disk.
    restarted = run.random.choice([[], cluster.list_nodes("gateway", "config", "etcd")])

    def get_epochs(volumes: list[dict[str, Any]]) -> list[int]:
        return [volume["epoch"] for volume in volumes if volume["name"] in stalled]

    with stop_nodes(run, servers + restarted), contextlib.ExitStack() as faults:
        with run.record_event("lone member", stalled_volumes=stalled) as details:
            replace_disk(run, [member])
            cluster.start_nodes(restarted)
            wait_until(cluster.get_status, HEAL_TIMEOUT_SECONDS, "a config leader")
            # Rebalancing may have added a member since `chains` was read. It is a valid witness,
            # so its volume is required to stall only after it has been stopped too.
            moved = stop_joined_members(run, stalled, faults)
            details["stalled_volumes"] = [name for name in stalled if name not in moved]
            with run.record_event("lone member", stalled_volumes=sorted(moved)):
                epochs = get_epochs(cluster.list_unverified_volumes())
                cluster.start_nodes([member])
                time.sleep(run.lone_member_seconds)
                if (new_epochs := get_epochs(cluster.get_json("volume", "list"))) != epochs:
                    run.record_failure(f"{stalled} changed from epochs={epochs} to {new_epochs} "
                                       f"with only {member}")
        cluster.start_nodes([run.random.choice([node for node in servers if node != member])])
        run.sleep_randomly(1, 3)


def run_lone_old_disk(run: AuditRun) -> None:
    run_lone_member(run, roll_back_nodes, needs_disk_copy=True)


def run_lone_empty_disk(run: AuditRun) -> None:
    run_lone_member(run, wipe_nodes, needs_disk_copy=False)


def change_chains(run: AuditRun) -> None:
    with stop_nodes(run, run.choose_chain()[:1]):
        run.wait_for_clients()
    run.wait_for_healing()


def replace_etcd_disk(run: AuditRun) -> None:
    """Return one etcd member on an old or empty disk."""
    victims = run.choose_nodes(1, "etcd")
    save_snapshots(run, victims)
    change_chains(run)
    restart_on_disk(run, victims, run.random.choice([roll_back_nodes, wipe_nodes]))
    change_chains(run)


def serve_without_config(run: AuditRun, seconds: float) -> None:
    """Require service for every volume, also on a connection that replaces all earlier ones."""
    with run.record_event("config outage", untouched_volumes=run.volumes):
        time.sleep(seconds / 2)
        run.recorder.send_signal(signal.SIGUSR2)
        time.sleep(seconds / 2)
        run.wait_for_clients()


def wait_for_rollback_report(run: AuditRun) -> None:
    def is_reported() -> bool:
        status = run.cluster.get_status()
        return bool(status and status["config"]["rolled_back"])

    wait_until(is_reported, HEAL_TIMEOUT_SECONDS, "the report of the rollback")


def rebuild_config(run: AuditRun) -> None:
    def try_rebuild() -> bool:
        with contextlib.suppress(AuditError):
            run.cluster.run_command("config", "rebuild")
        status = run.cluster.get_status()
        return bool(status and not status["config"]["rolled_back"])

    wait_until(try_rebuild, HEAL_TIMEOUT_SECONDS, "catena config rebuild")


def lose_config_store(run: AuditRun,
                      start_move: Callable[[], dict[str, int]] | None = None) -> None:
    """Return every etcd member on an old or empty disk, and follow the runbook."""
    cluster = run.cluster
    members = cluster.list_nodes("etcd")
    server = run.choose_chain()[0]
    save_snapshots(run, [*members, server])
    change_chains(run)
    victims = members + run.random.choice([[], cluster.list_nodes("config")])
    pids = (start_move or cluster.get_pids)()
    with record_fault(run, "config store loss", members):
        with inject_immediately(run, stop_nodes, victims, pids):
            run.random.choice([roll_back_nodes, roll_back_nodes, wipe_nodes])(run, members)
        wait_for_rollback_report(run)
        serve_without_config(run, run.outage_seconds)
        if run.random.random() < 0.5:
            # The rebuild must not adopt the activation of a server on an old or empty disk.
            replace_disk = run.random.choice([roll_back_nodes, wipe_nodes])
            overlap_faults(run, lambda: restart_on_disk(run, [server], replace_disk))
        rebuild_config(run)


def stop_config_service(run: AuditRun) -> None:
    with stop_nodes(run, run.cluster.list_nodes("config", "etcd")):
        serve_without_config(run, run.outage_seconds)


def fail_config_nodes(run: AuditRun, inject_fault: Fault, node_ids: list[str],
                      seconds: float) -> None:
    with inject_fault(run, node_ids):
        with run.record_event("config outage", untouched_volumes=run.volumes):
            time.sleep(seconds)


def fail_config_hosts(run: AuditRun) -> None:
    """Fail the leader, its host and random hosts in turn, and then slow down etcd's disks."""
    cluster = run.cluster
    fail_config_nodes(run, run.random.choice(TRANSIENT_FAULTS), [cluster.get_leader()], 4)
    fail_config_nodes(run, isolate_config_hosts, [cluster.get_leader()], 4)
    replicas = run.choose_nodes(run.random.randint(1, 3), "config")
    fail_config_nodes(run, isolate_config_hosts, replicas, 4)
    run.wait_for_healing()
    fail_config_nodes(run, delay_flushes, run.choose_nodes(run.random.randint(1, 3), "etcd"), 8)


def kill_leaders(run: AuditRun) -> None:
    """Interrupt commands, which a paused server keeps in progress."""
    for _ in range(6):
        run.sleep_randomly(1, 2)
        leader, pids = run.cluster.get_leader(), run.cluster.get_pids()
        with inject_immediately(run, pause_nodes, run.choose_nodes(2, "storage"), pids):
            run.sleep_randomly(0, 1)
            with inject_immediately(run, stop_nodes, [leader], pids):
                pass


def reset_leader_connections(run: AuditRun) -> None:
    """Make every server look unreachable to the leader at times, while all chains work."""
    fail_config_nodes(run, reset_connections, [run.cluster.get_leader()], 8)


def fence_gateway(run: AuditRun) -> None:
    """Move the writers away from a gateway that still holds their writes."""
    old_gateway, run.writer_gateway = run.writer_gateway, run.reader_gateway
    run.reader_gateway = old_gateway
    with run.record_event("takeover", permitted_error="EPERM"):
        with run.random.choice([pause_nodes, partition_nodes])(run, [old_gateway]):
            for volume in run.volumes:
                run.cluster.run_command("volume", "handover", volume, run.writer_gateway)
            run.recorder.send_signal(signal.SIGUSR1)
            run.sleep_randomly(1, 3)
        run.wait_for_clients()
