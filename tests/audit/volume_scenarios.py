"""Changes of volumes' sizes, limits and writers while moves change their chains."""

import concurrent.futures
import contextlib
import dataclasses
import random
import threading
from typing import Any, Iterator

import nbd

from admin_connection import AdminConnection
from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from move_scenarios import (FILLER_COUNT, MOVES, finish_move, prepare_drain, prepare_rebalancing,
                            start_move)
from nbd_connection import connect_uri
from operator_client import AuditError, wait_until
from record import BLOCK_BYTES
from scenarios import (fence_gateway, rebuild_config, roll_back_nodes, save_snapshots,
                       wait_for_rollback_report, wipe_nodes)
from space_scenarios import create_fillers, fill_volume
from transient_faults import inject_immediately, record_fault, stop_nodes

# Far above the load, so a limit delays no request.
MINIMUM_IOPS_LIMIT = 1_000_000
# A gateway learns of a change from the config service, after the operator has its reply.
PROPAGATION_TIMEOUT_SECONDS = 5
MAXIMUM_WRITE_COUNT = 64


@dataclasses.dataclass
class ExpectedVolume:
    """What the operator and a client of one volume have had acknowledged."""

    name: str
    fields: dict[str, Any]
    blocks: dict[int, bytes] = dataclasses.field(default_factory=dict)


@contextlib.contextmanager
def open_export(run: AuditRun, volume: ExpectedVolume, gateway_index: int) -> Iterator[Any]:
    """Yield a connection whose export has the expected size and read-only flag."""
    uri = run.cluster.list_uris()[gateway_index].replace("{volume}", volume.name)
    handles = []

    def is_current() -> bool:
        handle = connect_uri(uri)
        if (handle.get_size(), handle.is_read_only()) == (volume.fields["size_bytes"],
                                                          volume.fields["read_only"]):
            handles.append(handle)
        else:
            handle.shutdown()
        return bool(handles)

    try:
        wait_until(is_current, PROPAGATION_TIMEOUT_SECONDS, f"{uri} to have {volume.fields}")
        yield handles[0]
        handles[0].shutdown()
    except nbd.Error as error:
        raise AuditError(f"{uri} with {volume.fields} failed: {error}") from error


def verify_fields(volume: ExpectedVolume, reply: Any) -> None:
    if not volume.fields.items() <= reply.items():
        raise AuditError(f"expected {volume.fields}, but the config service has {reply}")


def verify_volumes(run: AuditRun, volumes: list[ExpectedVolume]) -> None:
    for volume in volumes:
        verify_fields(volume, run.cluster.get_json("volume", "show", volume.name))
        for gateway_index in range(2):
            with open_export(run, volume, gateway_index) as handle:
                if offsets := [offset for offset, payload in volume.blocks.items()
                               if handle.pread(BLOCK_BYTES, offset) != payload]:
                    raise AuditError(f"{volume.name} has wrong data at offsets={offsets}")


def change_volume(run: AuditRun, volume: ExpectedVolume, stop_event: threading.Event) -> None:
    """Change one field at a time. Each reply must also hold the earlier changes."""
    connection = AdminConnection(run.cluster)
    connection.set_expected_id(volume.fields["id"])
    generator = random.Random(f"{volume.name} {volume.fields}")
    write_limit = len(volume.blocks) + MAXIMUM_WRITE_COUNT
    while not stop_event.wait(generator.uniform(0, 0.1)):
        change = generator.choice([
            {"size_bytes": volume.fields["size_bytes"] + BLOCK_BYTES},
            {"read_only": not volume.fields["read_only"]},
            {"iops_limit": max(MINIMUM_IOPS_LIMIT, volume.fields["iops_limit"]) + 1}])
        volume.fields.update(change)

        def try_change() -> bool:
            if reply := connection.send_request("PATCH", f"/v1/volumes/{volume.name}", change):
                verify_fields(volume, reply)
            return bool(reply)

        wait_until(try_change, HEAL_TIMEOUT_SECONDS, f"{change} of {volume.name}")
        if ("size_bytes" in change and not volume.fields["read_only"]
                and len(volume.blocks) < write_limit):
            offset, payload = change["size_bytes"] - BLOCK_BYTES, generator.randbytes(BLOCK_BYTES)
            with open_export(run, volume, 0) as handle:
                handle.pwrite(payload, offset)
            volume.blocks[offset] = payload


@contextlib.contextmanager
def change_volumes(run: AuditRun, volumes: list[ExpectedVolume]) -> Iterator[None]:
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(volumes)) as executor:
        clients = [executor.submit(change_volume, run, volume, stop_event) for volume in volumes]
        try:
            yield
        finally:
            stop_event.set()
        for client in clients:
            client.result()


@contextlib.contextmanager
def create_volumes(run: AuditRun) -> Iterator[list[ExpectedVolume]]:
    with create_fillers(run) as create_filler:
        replies = [create_filler(1 / 64) for _ in range(FILLER_COUNT)]
        for reply in replies:
            fill_volume(run, reply)
        yield [ExpectedVolume(reply["name"], {key: reply[key] for key in (
            "id", "size_bytes", "read_only", "iops_limit")}) for reply in replies]


def change_volumes_during_moves(run: AuditRun) -> None:
    with create_volumes(run) as volumes:
        for prepare_move in run.random.sample(MOVES, len(MOVES)):
            with change_volumes(run, volumes):
                start_move(run, prepare_move, run.choose_chain()[0])
                finish_move(run)
            verify_volumes(run, volumes)


def rebuild_changed_volumes(run: AuditRun) -> None:
    """Change volumes during a move, lose the config store in the next one, and rebuild it."""
    cluster = run.cluster
    members = cluster.list_nodes("etcd")
    with create_volumes(run) as volumes:
        save_snapshots(run, members)
        with change_volumes(run, volumes):
            start_move(run, run.random.choice(MOVES), run.choose_chain()[0])
            finish_move(run)
        verify_volumes(run, volumes)
        pids = start_move(run, run.random.choice([prepare_drain, prepare_rebalancing]),
                          run.choose_chain()[0])
        with record_fault(run, "config store loss", members):
            with inject_immediately(run, stop_nodes, members + cluster.list_nodes("config"), pids):
                run.random.choice([roll_back_nodes, wipe_nodes])(run, members)
            wait_for_rollback_report(run)
            rebuild_config(run)
        finish_move(run)
        verify_volumes(run, volumes)


def fence_gateway_during_moves(run: AuditRun) -> None:
    for prepare_move in run.random.sample(MOVES, 2):
        start_move(run, prepare_move, run.choose_chain()[0], change_count=1)
        fence_gateway(run)
        finish_move(run)
