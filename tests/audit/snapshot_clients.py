"""Blocking NBD clients that reconnect and resend as QEMU does, and know the expected content."""

import concurrent.futures
import contextlib
import errno
import itertools
import random
import threading
import time
from typing import Any, Callable, Iterator

import nbd

from audit_run import HEAL_TIMEOUT_SECONDS
from nbd_connection import connect_uri
from operator_client import AuditError
from record import BLOCK_SECTORS, SECTOR_BYTES
from sector_codec import SectorCodec
from snapshot_model import Content, Write, apply_write, list_differences

SECTOR_COUNT = 2048
RECONNECT_DELAY_SECONDS = 0.2
VERSIONS = itertools.count(1)
# A clone has its parent's sectors, so all volumes share the codec and the versions.
CODEC = SectorCodec("snapshots")


class ReconnectingClient:
    def __init__(self, uri: str) -> None:
        self.uri = uri
        self.handle: Any = None
        self.has_lost_connection = False

    def send_request(self, call_library: Callable[[Any], Any]) -> Any:
        deadline = time.monotonic() + HEAL_TIMEOUT_SECONDS
        while True:
            try:
                self.handle = self.handle or connect_uri(self.uri)
                return call_library(self.handle)
            except nbd.Error as error:
                is_reply = (self.handle and self.handle.aio_is_ready()
                            and error.errnum != errno.ESHUTDOWN)
                if is_reply or time.monotonic() > deadline:
                    raise AuditError(f"{self.uri}: {error}") from error
                self.handle, self.has_lost_connection = None, True
                time.sleep(RECONNECT_DELAY_SECONDS)

    def read_sectors(self, sectors: range = range(SECTOR_COUNT)) -> Content:
        return CODEC.decode_range(sectors, bytes(self.send_request(lambda handle: handle.pread(
            len(sectors) * SECTOR_BYTES, sectors.start * SECTOR_BYTES))))

    def verify_sectors(self, content: Content, sectors: range = range(SECTOR_COUNT)) -> None:
        actual, expected = self.read_sectors(sectors), content[sectors.start:sectors.stop]
        if indexes := list_differences(actual, expected):
            raise AuditError(f"{self.uri} has {len(indexes)} wrong sectors, as (sector, version, "
                             "expected version): " + str([(sectors[index], actual[index],
                                                           expected[index])
                                                          for index in indexes[:16]]))

    def send_write(self, write: Write) -> None:
        offset, length = write.sectors.start * SECTOR_BYTES, len(write.sectors) * SECTOR_BYTES
        if write.version:
            payload = CODEC.encode_range(write.sectors, write.version)
            self.send_request(lambda handle: handle.pwrite(payload, offset))
        elif offset % (BLOCK_SECTORS * SECTOR_BYTES):
            self.send_request(lambda handle: handle.zero(length, offset))
        else:
            self.send_request(lambda handle: handle.trim(length, offset))

    def close(self) -> None:
        try:
            if self.handle:
                self.handle.shutdown()
        except nbd.Error:
            self.has_lost_connection = True
        self.handle = None


class Guest:
    """Sends one request at a time from a thread, and compares each read with `content`."""

    def __init__(self, client: ReconnectingClient, content: Content, seed: float) -> None:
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
        first = self.random.randrange(0, SECTOR_COUNT - count + 1, alignment)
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
