"""Faults that destroy no data, so any of them may overlap. Each lasts for its `with` block."""

import contextlib
import itertools
import signal
import subprocess
from typing import Any, Callable, ContextManager, Iterator

from audit_run import AuditRun
from local_cluster import run_nft, signal_processes

TABLE_INDEXES = itertools.count()

Fault = Callable[[AuditRun, list[str]], ContextManager[None]]


def record_fault(run: AuditRun, name: str, node_ids: list[str],
                 **details: Any) -> ContextManager[dict[str, Any]]:
    return run.record_event(name, nodes=node_ids, **details)


@contextlib.contextmanager
def stop_nodes(run: AuditRun, node_ids: list[str],
               signal_number: signal.Signals = signal.SIGKILL) -> Iterator[None]:
    with record_fault(run, "kill" if signal_number == signal.SIGKILL else "terminate", node_ids):
        run.cluster.stop_nodes(node_ids, signal_number)
        yield
        run.cluster.start_nodes(node_ids)


def terminate_nodes(run: AuditRun, node_ids: list[str]) -> ContextManager[None]:
    return stop_nodes(run, node_ids, signal.SIGTERM)


@contextlib.contextmanager
def pause_nodes(run: AuditRun, node_ids: list[str]) -> Iterator[None]:
    with record_fault(run, "pause", node_ids):
        run.cluster.signal_nodes(node_ids, signal.SIGSTOP)
        yield
        run.cluster.signal_nodes(node_ids, signal.SIGCONT)


def format_hosts(run: AuditRun, node_ids: list[str]) -> str:
    """Return an nftables set. An etcd member shares the address of its config replica."""
    hosts = sorted({run.cluster.nodes[node_id]["host"] for node_id in node_ids})
    return f"{{ {', '.join(hosts)} }}"


def match_packets(run: AuditRun, sources: list[str], destinations: list[str]) -> str:
    return f"ip saddr {format_hosts(run, sources)} ip daddr {format_hosts(run, destinations)}"


@contextlib.contextmanager
def install_rules(rules: list[str]) -> Iterator[str]:
    """Filter received packets with `rules`, and yield the name of their table."""
    table = f"ip audit{next(TABLE_INDEXES)}"
    lines = "\n".join(rules)
    run_nft(f"table {table} {{\nchain input {{\ntype filter hook input priority 0\n{lines}\n}}\n}}")
    yield table
    run_nft(f"delete table {table}")


def list_other_nodes(run: AuditRun, node_ids: list[str]) -> list[str]:
    hosts = {run.cluster.nodes[node_id]["host"] for node_id in node_ids}
    return [node_id for node_id, node in run.cluster.nodes.items() if node["host"] not in hosts]


@contextlib.contextmanager
def filter_links(run: AuditRun, name: str, node_ids: list[str], peers: list[str], action: str,
                 is_one_way: bool = False) -> Iterator[None]:
    rules = [f"{match_packets(run, node_ids, peers)} {action}",
             f"{match_packets(run, peers, node_ids)} {action}"]
    if is_one_way:
        rules = [run.random.choice(rules)]
    with record_fault(run, name, node_ids, rules=rules), install_rules(rules):
        yield


def partition_nodes(run: AuditRun, node_ids: list[str]) -> ContextManager[None]:
    return filter_links(run, "partition", node_ids, list_other_nodes(run, node_ids), "drop")


def partition_one_way(run: AuditRun, node_ids: list[str]) -> ContextManager[None]:
    return filter_links(run, "one-way partition", node_ids, list_other_nodes(run, node_ids), "drop",
                        is_one_way=True)


def partition_partially(run: AuditRun, node_ids: list[str]) -> ContextManager[None]:
    others = list_other_nodes(run, node_ids)
    peers = run.random.sample(others, run.random.randint(1, max(1, len(others) // 2)))
    return filter_links(run, "partial partition", node_ids, peers, "drop")


def drop_packets(run: AuditRun, node_ids: list[str]) -> ContextManager[None]:
    return filter_links(run, "packet loss", node_ids, list_other_nodes(run, node_ids),
                        "numgen random mod 100 < 10 drop")


def reset_connections(run: AuditRun, node_ids: list[str]) -> ContextManager[None]:
    return filter_links(run, "connection resets", node_ids, list_other_nodes(run, node_ids),
                        "ip protocol tcp numgen random mod 100 < 2 reject with tcp reset")


@contextlib.contextmanager
def isolate_config_hosts(run: AuditRun, replicas: list[str]) -> Iterator[None]:
    """Cut off the hosts of `replicas` from the other nodes, from each other and from operators."""
    hosts = format_hosts(run, replicas)
    rules = [f"ip saddr . ip daddr {{ {host} . {host} }} accept"
             for host in (run.cluster.nodes[replica]["host"] for replica in replicas)]
    with (record_fault(run, "isolation", replicas),
          install_rules([*rules, f"ip saddr {hosts} drop", f"ip daddr {hosts} drop"])):
        yield


@contextlib.contextmanager
def delay_flushes(run: AuditRun, members: list[str],
                  delays_ms: tuple[int, ...] = (200, 700, 1500, 4000, 12000)) -> Iterator[None]:
    """Slow down the disks of the etcd `members`."""
    delay_ms = run.random.choice(delays_ms)
    pids = run.cluster.get_pids()
    with record_fault(run, "slow disk", members, delay_ms=delay_ms):
        tracer = subprocess.Popen(
            ["strace", "--follow-forks", "--quiet=all", "--output=/dev/null",
             "--trace=fsync,fdatasync", f"--inject=fsync,fdatasync:delay_enter={delay_ms}ms",
             *(f"--attach={pids[member]}" for member in members)])
        yield
        if tracer.poll() is not None:
            run.record_failure(f"strace exited with {tracer.returncode}")
        tracer.terminate()
        tracer.wait()


@contextlib.contextmanager
def inject_immediately(run: AuditRun, inject_fault: Fault, node_ids: list[str],
                       pids: dict[str, int]) -> Iterator[None]:
    """Pause `node_ids` within microseconds, so that the fault meets their present state."""
    victim_pids = [pids[node_id] for node_id in node_ids]
    signal_processes(victim_pids, signal.SIGSTOP)
    with inject_fault(run, node_ids):
        if inject_fault is not pause_nodes:
            signal_processes(victim_pids, signal.SIGCONT)
        yield


def choose_victims(run: AuditRun) -> list[str]:
    draw = run.random
    replica_index = draw.randint(1, 3)
    return draw.choice([
        run.choose_nodes(1, "storage"),
        run.choose_nodes(1, "storage"),
        run.choose_nodes(2, "storage"),
        run.choose_nodes(draw.randint(3, 5), "storage"),
        run.choose_nodes(draw.randint(1, 3), "storage") + [run.reader_gateway],
        run.choose_nodes(1, "gateway"),
        run.choose_nodes(draw.randint(1, 2), "config"),
        run.choose_nodes(draw.randint(1, 2), "etcd"),
        [f"config-{replica_index}", f"etcd-{replica_index}", *run.choose_nodes(2, "storage")],
        run.choose_nodes(draw.randint(2, 5), "storage", "gateway", "config", "etcd"),
    ])


TRANSIENT_FAULTS: list[Fault] = [
    stop_nodes, stop_nodes, terminate_nodes, pause_nodes, pause_nodes, partition_nodes,
    partition_nodes, partition_one_way, partition_partially, drop_packets, reset_connections]
