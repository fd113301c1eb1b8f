"""Readers that stay connected, in a process of their own.

A process is one client on all gateways of its host, so a revert beside a reader in the audit's
process would outdate the audit's writers.
"""

import concurrent.futures
import multiprocessing

from snapshot_clients import Content, NbdClient

READERS: dict[str, NbdClient] = {}  # By URI, in the child process.


def verify_content(uri: str, content: Content) -> None:
    READERS.setdefault(uri, NbdClient(uri)).verify_content(content)


def close_readers() -> None:
    while READERS:
        READERS.popitem()[1].close()


class ReaderProcess:
    def __init__(self) -> None:
        # A fork that starts no other program would be the same client.
        self.executor = concurrent.futures.ProcessPoolExecutor(
            1, multiprocessing.get_context("spawn"))

    def verify_content(self, uri: str, content: Content) -> None:
        self.executor.submit(verify_content, uri, content).result()

    def close_connections(self) -> None:
        self.executor.submit(close_readers).result()
