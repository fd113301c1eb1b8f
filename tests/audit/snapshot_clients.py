"""Blocking NBD and NVMe clients that reconnect and resend, and know the expected content."""

import abc
import concurrent.futures
import contextlib
import errno
import itertools
import random
import threading
import time
from typing import Any, Callable, Iterator

import nbd

from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from nbd_connection import connect_uri
from nvme_host import NvmeHost, create_export, delete_export
from operator_client import AuditError
from record import BLOCK_SECTORS, SECTOR_BYTES, SUCCESS
from sector_codec import SectorCodec
from snapshot_model import Content, Write, apply_write, list_differences

RECONNECT_DELAY_SECONDS = 0.2
MAX_NVME_REQUEST_BYTES = 1 << 20
VERSIONS = itertools.count(1)
# A clone has its parent's sectors, so all volumes share the codec and the versions.
CODEC = SectorCodec("snapshots")


class Client(abc.ABC):
    name: str
    has_lost_connection = False

    @abc.abstractmethod
    def get_sector_count(self) -> int: ...

    @abc.abstractmethod
    def read_bytes(self, length: int, offset: int) -> bytes: ...

    @abc.abstractmethod
    def change_bytes(self, command: str, argument: bytes | int, offset: int) -> None:
        """`command` is libnbd's "pwrite", "zero" or "trim", and `argument` a payload or length."""

    @abc.abstractmethod
    def close(self) -> None: ...

    def read_sectors(self, sectors: range) -> Content:
        return CODEC.decode_range(sectors, self.read_bytes(len(sectors) * SECTOR_BYTES,
                                                           sectors.start * SECTOR_BYTES))

    def verify_sectors(self, content: Content, sectors: range) -> None:
        actual, expected = self.read_sectors(sectors), content[sectors.start:sectors.stop]
        if indexes := list_differences(actual, expected):
            raise AuditError(f"{self.name} has {len(indexes)} wrong sectors, as (sector, version, "
                             "expected version): " + str([(sectors[index], actual[index],
                                                           expected[index])
                                                          for index in indexes[:16]]))

    def verify_content(self, content: Content) -> None:
        if (sector_count := self.get_sector_count()) != len(content):
            raise AuditError(f"{self.name} has {sector_count=}, expected {len(content)}")
        self.verify_sectors(content, range(sector_count))

    def send_write(self, write: Write) -> None:
        offset, length = write.sectors.start * SECTOR_BYTES, len(write.sectors) * SECTOR_BYTES
        if write.version:
            self.change_bytes("pwrite", CODEC.encode_range(write.sectors, write.version), offset)
        else:
            self.change_bytes("zero" if write.sectors.start % BLOCK_SECTORS else "trim", length,
                              offset)


class NbdClient(Client):
    def __init__(self, uri: str) -> None:
        self.name = uri
        self.handle: Any = None

    def send_request(self, call_library: Callable[[Any], Any]) -> Any:
        deadline = time.monotonic() + HEAL_TIMEOUT_SECONDS
        while True:
            try:
                self.handle = self.handle or connect_uri(self.name)
                return call_library(self.handle)
            except nbd.Error as error:
                is_reply = (self.handle and self.handle.aio_is_ready()
                            and error.errnum != errno.ESHUTDOWN)
                if is_reply or time.monotonic() > deadline:
                    raise AuditError(f"{self.name}: {error}") from error
                self.handle, self.has_lost_connection = None, True
                time.sleep(RECONNECT_DELAY_SECONDS)

    def get_sector_count(self) -> int:
        return int(self.send_request(lambda handle: handle.get_size())) // SECTOR_BYTES

    def read_bytes(self, length: int, offset: int) -> bytes:
        return bytes(self.send_request(lambda handle: handle.pread(length, offset)))

    def change_bytes(self, command: str, argument: bytes | int, offset: int) -> None:
        self.send_request(lambda handle: getattr(handle, command)(argument, offset))

    def close(self) -> None:
        try:
            if self.handle:
                self.handle.shutdown()
        except nbd.Error:
            self.has_lost_connection = True
        self.handle = None


class NvmeClient(Client):
    """Its export lasts until `close`."""

    def __init__(self, run: AuditRun, name: str, gateway: str) -> None:
        self.run = run
        self.name = name
        self.host = NvmeHost(create_export(run, name, gateway))

    def send_request(self, command: str, argument: Any, offset: int) -> None:
        if (outcome := self.host.send_request(f"aio_{command}", argument, offset)) != SUCCESS:
            raise AuditError(f"NVMe {command} of {self.name} at {offset=} got {outcome}")

    def get_sector_count(self) -> int:
        self.read_bytes(SECTOR_BYTES, 0)
        assert self.host.connection
        return self.host.connection.sector_count

    def read_bytes(self, length: int, offset: int) -> bytes:
        buffer = bytearray(length)
        for start in range(0, length, MAX_NVME_REQUEST_BYTES):
            self.send_request("pread", memoryview(buffer)[start:start + MAX_NVME_REQUEST_BYTES],
                              offset + start)
        return bytes(buffer)

    def change_bytes(self, command: str, argument: bytes | int, offset: int) -> None:
        self.send_request(command, argument, offset)

    def close(self) -> None:
        self.host.disconnect()
        delete_export(self.run, self.name, self.host.export)


class Guest:
    """Sends one request at a time from a thread, and compares each read with `content`."""

    def __init__(self, client: Client, content: Content, seed: float) -> None:
        self.client = client
        self.random = random.Random(seed)
        # `content` has the first `acknowledged_count` entries of `writes`.
        self.content = content
        self.writes: list[Write] = []
        self.acknowledged_count = 0
        self.lock = threading.Lock()
        self.stop_event = threading.Event()

    def choose_range(self) -> range:
        alignment = self.random.choice([1, BLOCK_SECTORS])
        count = alignment * self.random.choice([1, 1, 1, 2, 3, 5, 12])
        first = self.random.randrange(0, len(self.content) - count + 1, alignment)
        return range(first, first + count)

    def send_requests(self) -> None:
        while True:
            write = Write(self.choose_range(), 0 if self.random.random() < 0.2 else next(VERSIONS))
            self.writes.append(write)
            self.client.send_write(write)
            with self.lock:
                apply_write(self.content, write)
                self.acknowledged_count += 1
            self.client.verify_sectors(self.content, self.choose_range())
            if self.stop_event.wait(self.random.expovariate(200)):
                return

    @contextlib.contextmanager
    def run_thread(self) -> Iterator[None]:
        with concurrent.futures.ThreadPoolExecutor(1) as executor, contextlib.closing(self.client):
            future = executor.submit(self.send_requests)
            try:
                yield
            finally:
                self.stop_event.set()
                future.result()
