"""Faults that begin while a drain, rebalancing, rejoin or replacement changes working chains."""

import contextlib
import time
from typing import Callable

from admin_connection import AdminConnection
from audit_run import AuditRun
from scenarios import (lose_config_store, restart_on_disk, roll_back_nodes, save_snapshots,
                       serve_without_config, wipe_nodes)
from space_scenarios import create_fillers, fill_volume
from transient_faults import (TRANSIENT_FAULTS, inject_immediately, isolate_config_hosts,
                              partition_nodes, pause_nodes, record_fault, stop_nodes)

CHANGE_TIMEOUT_SECONDS = 6
POLL_INTERVAL_SECONDS = 0.0005
# Half of it exceeds the latency at which a request to an untouched volume fails the check.
SHORT_OUTAGE_SECONDS = 3
FILLER_COUNT = 8

# A move prepares a server, and returns the function that makes its chains change.
Move = Callable[[AuditRun, str], Callable[[], object]]


def prepare_drain(run: AuditRun, server: str) -> Callable[[], object]:
    return lambda: run.cluster.run_command("server", "drain", server)


def prepare_rebalancing(run: AuditRun, server: str) -> Callable[[], object]:
    with record_fault(run, "drain", [server]):
        run.cluster.run_command("server", "drain", server, "--wait")
    run.wait_for_healing()
    return lambda: run.cluster.run_command("server", "add", server)


def prepare_rejoin(run: AuditRun, server: str) -> Callable[[], object]:
    partition = contextlib.ExitStack()
    partition.enter_context(partition_nodes(run, [server]))
    run.wait_for_clients()
    if run.random.random() < 0.5:
        restart_on_disk(run, [server], lambda *_: None)
    run.sleep_randomly(0, 2)
    return partition.close


def prepare_replacement(run: AuditRun, server: str) -> Callable[[], object]:
    heal_partition = prepare_rejoin(run, server)
    restart_on_disk(run, [server], wipe_nodes)
    return heal_partition


MOVES: list[Move] = [prepare_drain, prepare_rebalancing, prepare_rejoin, prepare_replacement]


def count_started_changes(connection: AdminConnection) -> int:
    status = connection.send_request("GET", "/v1/status")
    return sum(status["config"][f"{state}_chain_changes"]
               for state in ("running", "completed")) if status else 0


def wait_for_changes(connection: AdminConnection, expected_count: int) -> bool:
    deadline = time.monotonic() + CHANGE_TIMEOUT_SECONDS
    while count_started_changes(connection) < expected_count:
        if time.monotonic() > deadline:
            return False
        time.sleep(POLL_INTERVAL_SECONDS)
    return True


def start_move(run: AuditRun, prepare_move: Move, server: str,
               change_count: int | None = None) -> dict[str, int]:
    """Return the nodes' pids just after `change_count`, or a random number, of changes start."""
    start_changes = prepare_move(run, server)
    replica_count = sum(server in chain for chain in run.cluster.get_chains().values())
    change_count = change_count or run.random.randint(1, max(3, 2 * replica_count))
    delay_seconds = run.random.choice([0, 0, 0.002, 0.02]) * run.random.random()
    pids = run.cluster.get_pids()
    connection = AdminConnection(run.cluster)
    with run.record_event("move", kind=prepare_move.__name__.removeprefix("prepare_")) as details:
        expected_count = count_started_changes(connection) + change_count
        start_changes()
        details["has_change_started"] = wait_for_changes(connection, expected_count)
    time.sleep(delay_seconds)
    return pids


def finish_move(run: AuditRun) -> None:
    run.wait_for_healing()
    for server in run.cluster.list_drained_servers():
        run.cluster.run_command("server", "drain", server, "--wait")
        run.cluster.run_command("server", "add", server)
    run.wait_for_healing()


def stop_config_during_rebalancing(run: AuditRun) -> None:
    pids = start_move(run, prepare_rebalancing, run.choose_chain()[0], change_count=1)
    with inject_immediately(run, stop_nodes, run.cluster.list_nodes("config", "etcd"), pids):
        serve_without_config(run, run.outage_seconds)


def fail_config_during_moves(run: AuditRun) -> None:
    """Fail the config service alone during each kind of move. No volume may stall."""
    cluster = run.cluster
    for prepare_move in run.random.sample(MOVES, len(MOVES)):
        inject_fault = run.random.choice([stop_nodes, pause_nodes, partition_nodes])
        inject_fault, victims = run.random.choice([
            (inject_fault, cluster.list_nodes("config", "etcd")),
            (inject_fault, cluster.list_nodes("config")),
            (run.random.choice([stop_nodes, pause_nodes]), cluster.list_nodes("etcd")),
            (run.random.choice(TRANSIENT_FAULTS), [cluster.get_leader()]),
            (isolate_config_hosts, [cluster.get_leader()])])
        pids = start_move(run, prepare_move, run.choose_chain()[0])
        with inject_immediately(run, inject_fault, victims, pids):
            serve_without_config(run, SHORT_OUTAGE_SECONDS)
        finish_move(run)


def plan_member_fault(run: AuditRun, prepare_move: Move,
                      server: str) -> tuple[list[str], Callable[[], None]]:
    """Choose victims among the chains of `server`, and a function that may lose one's disk."""
    chains = [chain for chain in run.cluster.get_chains().values() if server in chain]
    chain = run.random.choice(chains)
    victims = run.random.choice([
        chain[:1], sorted({chain[0] for chain in chains}), [server], chain[1:], chain,
        run.choose_nodes(run.random.randint(1, 3), "storage"), run.cluster.list_nodes("storage")])
    if run.random.random() < 0.5:
        return victims, lambda: None
    # A replacement has lost one disk already, so an old one could leave no current witness.
    replace_disk = run.random.choice(
        [wipe_nodes] if prepare_move is prepare_replacement else [wipe_nodes, roll_back_nodes])
    lost = [run.random.choice(victims)]
    if replace_disk is roll_back_nodes:
        save_snapshots(run, lost)
    return victims, lambda: restart_on_disk(run, lost, replace_disk)


def fail_members_during_moves(run: AuditRun) -> None:
    """Fail heads and members during a move, at times together with the config service."""
    for prepare_move in run.random.sample(MOVES, 2):
        server = run.choose_chain()[0]
        victims, lose_disk = plan_member_fault(run, prepare_move, server)
        victims = victims + run.random.choice([[], [run.cluster.get_leader()],
                                               run.cluster.list_nodes("config")])
        pids = start_move(run, prepare_move, server)
        with inject_immediately(run, run.random.choice(TRANSIENT_FAULTS), victims, pids):
            run.sleep_randomly(0, 3)
            lose_disk()
        finish_move(run)


def fail_members_after_uncommitted_change(run: AuditRun) -> None:
    """Let chains serve in epochs that the config service missed, and then fail their members."""
    faults = [stop_nodes, pause_nodes, partition_nodes]
    for prepare_move in run.random.sample(MOVES, 2):
        server = run.choose_chain()[0]
        victims, lose_disk = plan_member_fault(run, prepare_move, server)
        config_victims = run.cluster.list_nodes(*run.random.choice([["config"],
                                                                    ["config", "etcd"]]))
        pids = start_move(run, prepare_move, server)
        with contextlib.ExitStack() as config_outage:
            config_outage.enter_context(
                inject_immediately(run, run.random.choice(faults), config_victims, pids))
            run.sleep_randomly(0.2, 1.5)
            with run.random.choice(faults)(run, victims):
                lose_disk()
                if run.random.random() < 0.7:
                    config_outage.close()
                run.sleep_randomly(0, 5)
        finish_move(run)


def run_commands_during_moves(run: AuditRun) -> None:
    """Delete volumes in the middle of a move, and contradict the move with another command."""
    cluster = run.cluster
    with create_fillers(run) as create_filler:
        for _ in range(FILLER_COUNT):
            fill_volume(run, create_filler(1 / 64))
        server, other_server = run.choose_chain()[:2]
        leader = cluster.get_leader()
        pids = start_move(run, run.random.choice(MOVES), server)
        if run.random.random() < 0.5:
            with inject_immediately(run, stop_nodes, [leader], pids):
                pass
        command = run.random.choice([["server", "add", server], ["server", "drain", other_server],
                                     ["server", "remove", server],
                                     ["server", "remove", other_server], ["recovery", "pause"]])
        with record_fault(run, " ".join(command[:2]), command[2:]):
            cluster.run_command(*command)
    cluster.run_command("recovery", "resume")
    if command[1] == "remove":
        cluster.run_command("server", "add", command[2])
    finish_move(run)


def lose_config_store_during_moves(run: AuditRun) -> None:
    # `lose_config_store` may destroy one disk itself, so the move leaves three copies.
    prepare_move = run.random.choice([prepare_drain, prepare_rebalancing])
    lose_config_store(run, lambda: start_move(run, prepare_move, run.choose_chain()[0]))
    finish_move(run)
