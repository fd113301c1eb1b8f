"""Faults that depose or slow down the config leader, under reads that go to every replica."""

import concurrent.futures
import contextlib
import http.client
import itertools
import json
import random
import threading
import time
from typing import Any, Callable, ContextManager, Iterator, NamedTuple

from admin_connection import AdminConnection, create_connection, create_headers
from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from operator_client import wait_until
from record import append_line, get_time
from scenarios import fail_config_nodes
from transient_faults import (TRANSIENT_FAULTS, Fault, delay_flushes, filter_links, install_rules,
                              match_packets, partition_nodes, pause_nodes, record_fault)

# As a limit, none of these values delays a request or a chain change.
COUNTER_VALUES = itertools.count(100_000)
# The longest delay before each connection's next read. A paused replica blocks a connection, so
# only those with a long delay still send a read after its successor has committed a change.
READ_DELAYS_SECONDS = [0.02, 0.1] + [4.0] * 16
READ_TIMEOUT_SECONDS = 20
ROUND_COUNT = 6
# The documented 2 s without a commit, and an election of up to 2 s.
SUCCESSION_SECONDS = 4


class Counter(NamedTuple):
    """A number in the config store, with the requests that write and read it."""

    write_method: str
    write_path: str
    create_body: Callable[[int], Any]
    read_path: str
    parse_value: Callable[[Any], int]
    get_expected_id: Callable[[AuditRun], int] | None = None


TENANT_QUOTA = Counter(
    "PUT", "/v1/tenants/counter", lambda value: {"quota_bytes": value}, "/v1/tenants",
    lambda reply: sum(tenant["quota_bytes"] for tenant in reply["tenants"]
                      if tenant["name"] == "counter"),
    lambda run: run.create_tenant("counter"))
VOLUME_LIMIT = Counter("PATCH", "/v1/volumes/v0", lambda value: {"iops_limit": value},
                       "/v1/volumes/v0", lambda reply: int(reply["iops_limit"]),
                       lambda run: int(run.cluster.get_json("volume", "show", "v0")["id"]))
SETTING_VALUE = Counter(
    "PUT", "/v1/settings/recovery.max_chain_changes", lambda value: {"value": str(value)},
    "/v1/settings", lambda reply: int(reply["settings"]["recovery.max_chain_changes"]))


def write_counter(run: AuditRun, counter: Counter, connection: AdminConnection) -> bool:
    """Set `counter` to a new value, and return whether that was acknowledged."""
    start_time, value = get_time(), next(COUNTER_VALUES)
    reply = connection.send_request(counter.write_method, counter.write_path,
                                    counter.create_body(value))
    append_line(run.record_directory / "counter_writes.jsonl",
                {"start_time": start_time, "end_time": get_time(), "value": value,
                 "is_acknowledged": reply is not None})
    return reply is not None


def connect_writer(run: AuditRun, counter: Counter, replicas: list[str] | None) -> AdminConnection:
    connection = AdminConnection(run.cluster, replicas)
    if counter.get_expected_id:
        connection.set_expected_id(counter.get_expected_id(run))
    return connection


def run_writer(run: AuditRun, counter: Counter, replica: str, stop_event: threading.Event) -> None:
    connection = connect_writer(run, counter, [replica])
    while not stop_event.wait(0.01):
        write_counter(run, counter, connection)


def run_reader(run: AuditRun, counter: Counter, replica: str, delay_seconds: float,
               stop_event: threading.Event) -> None:
    connection = create_connection(run.cluster, replica, READ_TIMEOUT_SECONDS)
    headers = create_headers(run.cluster)
    while not stop_event.wait(random.uniform(0, delay_seconds)):
        stale_header = random.choice([{}, *({"Catena-Stale-After-Ms": str(milliseconds)}
                                            for milliseconds in (0, 600, 1500))])
        start_time = get_time()
        try:
            connection.request("GET", counter.read_path, headers=headers | stale_header)
            response = connection.getresponse()
            text = response.read()
        except (OSError, http.client.HTTPException):
            connection.close()
            continue
        if response.status == http.HTTPStatus.OK:
            append_line(run.record_directory / "counter_reads.jsonl",
                        {"start_time": start_time, "end_time": get_time(), "replica": replica,
                         "value": counter.parse_value(json.loads(text)),
                         "accepts_stale": bool(stale_header),
                         "is_marked_stale": "Catena-Stale" in response.headers})


@contextlib.contextmanager
def record_counter(run: AuditRun, counter: Counter = TENANT_QUOTA) -> Iterator[None]:
    replicas = run.cluster.list_nodes("config")
    stop_event = threading.Event()
    # An earlier loss of the config store may have reset the counter.
    connection = connect_writer(run, counter, None)
    wait_until(lambda: write_counter(run, counter, connection), HEAL_TIMEOUT_SECONDS,
               "the first write")
    with concurrent.futures.ThreadPoolExecutor(
            len(replicas) * (len(READ_DELAYS_SECONDS) + 1)) as executor:
        clients = [executor.submit(run_writer, run, counter, replica, stop_event)
                   for replica in replicas]
        clients += [executor.submit(run_reader, run, counter, replica, delay_seconds, stop_event)
                    for replica in replicas for delay_seconds in READ_DELAYS_SECONDS]
        try:
            time.sleep(max(READ_DELAYS_SECONDS))
            yield
        finally:
            stop_event.set()
        for client in clients:
            client.result()


def list_peers(run: AuditRun, replicas: list[str]) -> list[str]:
    return [replica for replica in run.cluster.list_nodes("config") if replica not in replicas]


@contextlib.contextmanager
def cut_config_links(run: AuditRun, replicas: list[str], is_etcd: bool) -> Iterator[None]:
    """Cut `replicas` off from their peers, either on etcd's ports or on the cluster protocol's."""
    port = run.cluster.nodes[replicas[0]]["address"].rpartition(":")[2]
    peers = list_peers(run, replicas)
    filters = ([f"tcp sport != {port} tcp dport != {port}"] if is_etcd
               else [f"tcp sport {port}", f"tcp dport {port}"])
    rules = [f"{match_packets(run, *pair)} {port_filter} drop" for port_filter in filters
             for pair in [(replicas, peers), (peers, replicas)]]
    with (record_fault(run, "etcd partition" if is_etcd else "replica partition", replicas,
                       rules=rules), install_rules(rules)):
        yield


def cut_etcd_links(run: AuditRun, replicas: list[str]) -> ContextManager[None]:
    return cut_config_links(run, replicas, is_etcd=True)


def cut_replica_links(run: AuditRun, replicas: list[str]) -> ContextManager[None]:
    return cut_config_links(run, replicas, is_etcd=False)


def cut_one_peer(run: AuditRun, replicas: list[str]) -> ContextManager[None]:
    return filter_links(run, "partial partition", replicas,
                        [run.random.choice(list_peers(run, replicas))], "drop",
                        is_one_way=run.random.random() < 0.5)


LEADER_FAULTS: list[Fault] = [pause_nodes, partition_nodes, cut_etcd_links, cut_replica_links,
                              cut_one_peer]


def depose_leaders_under_reads(run: AuditRun, counter: Counter = TENANT_QUOTA) -> None:
    """Fail the leader, at times beside slow etcd members or a fault of a follower."""
    with record_counter(run, counter):
        for index in range(ROUND_COUNT):
            run.wait_for_healing()
            leader = run.cluster.get_leader()
            with contextlib.ExitStack() as faults:
                if members := run.random.choice([[], [leader.replace("config", "etcd")],
                                                 run.choose_nodes(run.random.randint(1, 3),
                                                                  "etcd")]):
                    faults.enter_context(delay_flushes(run, members))
                    run.sleep_randomly(0, 2)
                faults.enter_context(LEADER_FAULTS[index % len(LEADER_FAULTS)](run, [leader]))
                run.sleep_randomly(0, 3)
                if run.random.random() < 0.5:
                    follower = run.random.choice(list_peers(run, [leader]))
                    with run.random.choice(TRANSIENT_FAULTS)(run, [follower]):
                        run.sleep_randomly(0, 1.5)
                run.sleep_randomly(2, 4)


def depose_leaders_under_volume_reads(run: AuditRun) -> None:
    depose_leaders_under_reads(run, VOLUME_LIMIT)


def depose_leaders_under_setting_reads(run: AuditRun) -> None:
    depose_leaders_under_reads(run, SETTING_VALUE)


def cut_leader_from_etcd(run: AuditRun) -> None:
    """Require a successor for a leader that its followers hear, but that cannot commit."""
    with record_counter(run), cut_etcd_links(run, [run.cluster.get_leader()]):
        time.sleep(SUCCESSION_SECONDS)
        with run.record_event("successor", needs_confirmed_reads=True):
            time.sleep(4)


def slow_down_etcd(run: AuditRun) -> None:
    """Require confirmed reads while every replica runs, and every sync of etcd takes long."""
    def delay_briefly(run: AuditRun, members: list[str]) -> ContextManager[None]:
        return delay_flushes(run, members, delays_ms=(400, 700, 1500))

    with record_counter(run), run.record_event("slow etcd", needs_confirmed_reads=True):
        fail_config_nodes(run, delay_briefly, run.cluster.list_nodes("etcd"), 7)
