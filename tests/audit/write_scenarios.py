"""Reads and faults just after the last write of a volume, which no later write helps to commit."""

import asyncio
import contextlib
import time

from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from operator_client import AuditError
from record import BLOCK_SECTORS
from recorder import Request, VolumeClients
from scenarios import restart_on_disk, wipe_nodes
from transient_faults import (filter_links, inject_immediately, partition_nodes, pause_nodes,
                              stop_nodes)

VOLUME_NAME = "idle"
ROUND_COUNT = 3
WRITE_COUNT = 20


def run_requests(requests: Request) -> None:
    try:
        asyncio.run(asyncio.wait_for(requests, HEAL_TIMEOUT_SECONDS))
    except TimeoutError as error:
        raise AuditError("timeout waiting for requests to an idle volume") from error


def get_clients(run: AuditRun, name: str) -> VolumeClients:
    if name not in run.idle_clients:
        run.cluster.run_command("volume", "create", name, "--size", "1M")
        run.idle_clients[name] = VolumeClients(name, True, run.cluster.list_uris(), 0, 0,
                                               run.record_directory)
        run_requests(run.idle_clients[name].fill_volume())
    return run.idle_clients[name]


def read_idle_volumes(run: AuditRun) -> None:
    for clients in run.idle_clients.values():
        run_requests(clients.read_volume())
        clients.file.flush()


async def write_and_fail(run: AuditRun, clients: VolumeClients, chain: list[str]) -> None:
    """Read each write back at once through both gateways, and fail members after the last."""
    connections = {uri: await clients.connect_gateway(uri) for uri in clients.uris}
    writer = connections[clients.uris[0]]

    async def write_block() -> range:
        sectors = clients.choose_range(writer, BLOCK_SECTORS, BLOCK_SECTORS)
        await clients.write_range(writer, run.random.choice(["write"] * 4 + ["trim"]), sectors)
        return sectors

    def start_reads(sectors: range) -> "asyncio.Future[list[None]]":
        return asyncio.gather(*(clients.read_range(connection, uri, sectors)
                                for uri, connection in connections.items()))

    for _ in range(WRITE_COUNT):
        await start_reads(await write_block())
    inject_fault = run.random.choice([stop_nodes, stop_nodes, pause_nodes, partition_nodes])
    victims = run.random.choice([chain[-1:], chain[1:], chain[:1], chain[:2], chain])
    pids = run.cluster.get_pids()
    sectors = await write_block()
    time.sleep(run.random.choice([0, 0, 0.01, 0.3]) * run.random.random())
    with inject_immediately(run, inject_fault, victims, pids):
        reads = start_reads(sectors)
        await asyncio.wait([reads], timeout=run.random.uniform(0, 3))
        if run.random.random() < 0.4:
            # The tail is the only member that is sure to know that the write is committed.
            await asyncio.to_thread(restart_on_disk, run, victims[-2:], wipe_nodes)
    await reads
    for connection in connections.values():
        connection.close()


def fail_members_after_write(run: AuditRun) -> None:
    clients = get_clients(run, VOLUME_NAME)
    reader_gateway = run.cluster.list_nodes("gateway")[1]
    for _ in range(ROUND_COUNT):
        run.wait_for_healing()
        chain = run.cluster.get_chains()[VOLUME_NAME]
        with contextlib.ExitStack() as faults:
            # Without its links to the last members, this gateway reads from an earlier one.
            if hidden_members := chain[run.random.randint(1, 3):]:
                faults.enter_context(filter_links(run, "partial partition", hidden_members,
                                                  [reader_gateway], "drop"))
            run_requests(write_and_fail(run, clients, chain))
        read_idle_volumes(run)
