#!/usr/bin/python3
"""Run NBD clients until SIGTERM, then read every volume back, and record each request.

Each volume has one writer and a reader on every gateway. All clients of a volume run in this
process, so one clock orders its history. SIGUSR1 moves the writers to the next gateway and leaves
their pending requests at the previous one. SIGUSR2 makes every client reconnect. progress.json
holds a time since which every client has started and completed a request; it first appears when
the volumes are filled.
"""

import argparse
import asyncio
import collections
import concurrent.futures
import itertools
import json
import random
import signal
import threading
from pathlib import Path
from typing import Any, Callable, Coroutine

import nbd

from nbd_connection import NbdConnection, connect_uri
from nvme_connection import NvmeConnection
from record import BLOCK_SECTORS, DISCONNECTED, SECTOR_BYTES, SUCCESS, Operation, get_time
from sector_codec import SectorCodec

HOT_SECTORS = 256
SWEEP_SECTORS = 128
# More than the 256 KiB at which a gateway splits a request.
LARGE_SECTORS = 640
QUEUE_DEPTH = 16
CONNECTION_LIFETIME_SECONDS = (5, 60)
RECONNECT_DELAY_SECONDS = 0.2

Connection = NbdConnection | NvmeConnection
Request = Coroutine[Any, Any, None]


class VolumeClients:
    """The clients of one volume. Only a volume with `has_trims` ever has unallocated blocks."""

    def __init__(self, name: str, has_trims: bool, uris: list[str], client_rate: float, seed: int,
                 record_directory: Path) -> None:
        self.select_volume(name, uris)
        self.has_trims = has_trims
        self.client_rate = client_rate
        self.random = random.Random(f"{seed} {name}")
        self.codec = SectorCodec(name)
        self.file = (record_directory / "volumes" / f"{name}.jsonl").open("x")
        self.file_lock = threading.Lock()
        self.connection_indexes = itertools.count()
        self.versions = itertools.count(1)
        self.writer_gateway = 0
        self.is_stopping = False
        self.reconnect_time = 0.0
        self.sweep_sector = 0
        self.recent_writes: collections.deque[range] = collections.deque(maxlen=32)
        # The current writer connection never has two pending writes to one sector.
        self.busy_sectors: set[int] = set()

    def select_volume(self, name: str, uris: list[str]) -> None:
        self.uris = self.writer_uris = [uri.replace("{volume}", name) for uri in uris]
        self.success_times = dict.fromkeys(["writer", *self.uris], 0.0)

    def record_operation(self, *fields: Any) -> None:
        with self.file_lock:
            self.file.write(json.dumps(Operation(*fields), separators=(",", ":")) + "\n")

    async def try_connect(self, uri: str, index: int) -> Connection | None:
        try:
            return NbdConnection(await asyncio.to_thread(connect_uri, uri), index)
        except nbd.Error:
            return None

    async def connect_gateway(self, uri: str) -> Connection:
        while True:
            index, start_time = next(self.connection_indexes), get_time()
            connection = await self.try_connect(uri, index)
            outcome = SUCCESS if connection else DISCONNECTED
            self.record_operation("connect", index, 0, 0, [], start_time, get_time(), outcome)
            if connection:
                return connection
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)

    async def write_range(self, connection: Connection, command: str, sectors: range) -> None:
        busy_sectors = self.busy_sectors
        if not connection.is_open or not busy_sectors.isdisjoint(sectors):
            return
        busy_sectors.update(sectors)
        version = next(self.versions)
        if command == "write":
            arguments = ("aio_pwrite", self.codec.encode_range(sectors, version))
        else:
            arguments = (f"aio_{command}", len(sectors) * SECTOR_BYTES)
        start_time = get_time()
        outcome = await connection.send_request(*arguments, sectors.start * SECTOR_BYTES)
        self.record_operation(command, connection.index, sectors.start, len(sectors), [version],
                              start_time, get_time(), outcome)
        busy_sectors.difference_update(sectors)
        if len(sectors) <= SWEEP_SECTORS:
            self.recent_writes.append(sectors)
        if outcome == SUCCESS:
            self.success_times["writer"] = start_time

    async def read_range(self, connection: Connection, uri: str, sectors: range) -> None:
        # libnbd 1.14 leaks the memory of every nbd.Buffer that a request uses.
        buffer = bytearray(len(sectors) * SECTOR_BYTES)
        start_time = get_time()
        outcome = await connection.send_request("aio_pread", buffer, sectors.start * SECTOR_BYTES)
        end_time = get_time()
        versions = []
        if outcome == SUCCESS:
            versions = self.codec.decode_range(sectors, bytes(buffer))
            self.success_times[uri] = start_time
        self.record_operation("read", connection.index, sectors.start, len(sectors), versions,
                              start_time, end_time, outcome)

    def choose_range(self, connection: Connection, count: int, alignment: int) -> range:
        is_hot = count < HOT_SECTORS and self.random.random() < 0.3
        limit = HOT_SECTORS if is_hot else connection.sector_count
        first = self.random.randrange(0, limit - count + 1, alignment)
        return range(first, first + count)

    def create_write(self, connection: Connection) -> Request:
        draw = self.random.random()
        if draw < 0.1 and self.has_trims:
            count = BLOCK_SECTORS * self.random.randint(1, 3)
            return self.write_range(connection, self.random.choice(["trim", "zero"]),
                                    self.choose_range(connection, count, BLOCK_SECTORS))
        if draw < 0.1:
            # The first sector of the block keeps its data, so the block stays allocated.
            block = self.choose_range(connection, BLOCK_SECTORS, BLOCK_SECTORS)
            return self.write_range(connection, "zero", block[self.random.randint(1, 7):])
        if draw < 0.6:
            sectors = self.choose_range(connection, BLOCK_SECTORS, BLOCK_SECTORS)
        else:
            count = self.random.randint(1, 16) if draw < 0.997 else LARGE_SECTORS
            sectors = self.choose_range(connection, count, 1)
        return self.write_range(connection, "write", sectors)

    def create_read(self, connection: Connection, uri: str) -> Request:
        draw = self.random.random()
        if draw < 0.5 and self.recent_writes:
            sectors = self.random.choice([self.recent_writes[-1],
                                          self.random.choice(self.recent_writes)])
        elif draw < 0.92:
            sectors = self.choose_range(connection, self.random.randint(1, 16), 1)
        else:
            sectors = range(self.sweep_sector, connection.sector_count)[:SWEEP_SECTORS]
            self.sweep_sector = sectors.stop % connection.sector_count
        return self.read_range(connection, uri, sectors)

    async def send_requests(self, tasks: asyncio.TaskGroup, connection: Connection,
                            create_request: Callable[[], Request],
                            is_current: Callable[[], bool]) -> None:
        """Send bursts at random times, until the connection's lifetime or `is_current` ends."""
        start_time = get_time()
        deadline = start_time + self.random.uniform(*CONNECTION_LIFETIME_SECONDS)
        while connection.is_open and is_current() and not self.is_stopping:
            burst_size = min(self.random.randint(1, 3),
                             QUEUE_DEPTH - len(connection.pending_replies))
            for _ in range(burst_size):
                tasks.create_task(create_request())
            await asyncio.sleep(0)
            if get_time() > deadline or self.reconnect_time > start_time:
                connection.close()
                return
            await asyncio.sleep(self.random.expovariate(self.client_rate / 2))
        tasks.create_task(self.close_when_idle(connection))

    async def close_when_idle(self, connection: Connection) -> None:
        await asyncio.gather(*connection.pending_replies)
        connection.close()

    async def run_writer(self, tasks: asyncio.TaskGroup) -> None:
        while not self.is_stopping:
            gateway = self.writer_gateway
            connection = await self.connect_gateway(self.writer_uris[gateway])
            self.busy_sectors = set()
            await self.send_requests(tasks, connection, lambda: self.create_write(connection),
                                     lambda: gateway == self.writer_gateway)

    async def run_reader(self, tasks: asyncio.TaskGroup, uri: str) -> None:
        while not self.is_stopping:
            connection = await self.connect_gateway(uri)
            await self.send_requests(tasks, connection, lambda: self.create_read(connection, uri),
                                     lambda: True)

    async def access_volume(self, uri: str,
                            create_request: Callable[[Connection, range], Request]) -> None:
        connection = await self.connect_gateway(uri)
        for first in range(0, connection.sector_count, LARGE_SECTORS):
            await create_request(connection, range(first, connection.sector_count)[:LARGE_SECTORS])
        connection.close()

    async def fill_volume(self, command: str = "write") -> None:
        await self.access_volume(self.writer_uris[0], lambda connection, sectors: self.write_range(
            connection, command, sectors))

    async def run_load(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.run_writer(tasks))
            for uri in self.uris:
                tasks.create_task(self.run_reader(tasks, uri))

    async def run_clients(self) -> None:
        await self.fill_volume()
        await self.run_load()
        await self.read_volume()

    async def read_volume(self) -> None:
        for uri in self.uris:
            await self.access_volume(
                uri, lambda connection, sectors: self.read_range(connection, uri, sectors))


async def publish_progress(volumes: list[VolumeClients], directory: Path) -> None:
    while True:
        await asyncio.sleep(0.2)
        success_time = min(min(volume.success_times.values()) for volume in volumes)
        if success_time:
            (directory / "progress.new").write_text(json.dumps(success_time))
            (directory / "progress.new").replace(directory / "progress.json")


async def record_volumes(options: argparse.Namespace) -> None:
    (options.record_directory / "volumes").mkdir(parents=True)
    client_count = len(options.volumes) * (len(options.uri) + 1)
    volumes = [VolumeClients(name, index % 2 == 1, options.uri, options.rate / client_count,
                             options.seed, options.record_directory)
               for index, name in enumerate(options.volumes)]

    def stop_clients() -> None:
        for volume in volumes:
            volume.is_stopping = True

    def move_writers() -> None:
        for volume in volumes:
            volume.writer_gateway = (volume.writer_gateway + 1) % len(options.uri)

    def reconnect_clients() -> None:
        for volume in volumes:
            volume.reconnect_time = get_time()

    loop = asyncio.get_running_loop()
    loop.set_default_executor(concurrent.futures.ThreadPoolExecutor(client_count))
    loop.add_signal_handler(signal.SIGTERM, stop_clients)
    loop.add_signal_handler(signal.SIGUSR1, move_writers)
    loop.add_signal_handler(signal.SIGUSR2, reconnect_clients)
    publisher = asyncio.create_task(publish_progress(volumes, options.record_directory))
    try:
        await asyncio.gather(*(volume.run_clients() for volume in volumes))
    finally:
        publisher.cancel()
        for volume in volumes:
            volume.file.flush()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("volumes", nargs="+", help="empty volumes of at least 1 MiB")
    parser.add_argument("--uri", action="append", required=True,
                        help="NBD URI with {volume}, once for each gateway; the first one writes")
    parser.add_argument("--rate", type=float, default=1500, help="requests per second in all")
    parser.add_argument("--seed", type=int, default=1)
    asyncio.run(record_volumes(parser.parse_args()))


if __name__ == "__main__":
    main()
