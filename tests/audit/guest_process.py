#!/usr/bin/python3
"""An NBD client in a process of its own, because a process is one client.

Like QEMU, it reconnects and resends a request until that is answered. Each line on stdin is a
request `[command, offset, hexadecimal payload or length]`, and each line on stdout its reply
`[outcome, hexadecimal payload]`. At the end of stdin it disconnects.
"""

import contextlib
import json
import select
import subprocess
import sys
import time
from typing import Any

import nbd

from nbd_connection import connect_uri
from record import ABANDONED, SUCCESS

RECONNECT_DELAY_SECONDS = 0.1
REQUEST_TIMEOUT_SECONDS = 300


class GuestProcess:
    """The parent's end of the protocol."""

    def __init__(self, uri: str) -> None:
        self.process = subprocess.Popen([sys.executable, __file__, uri], text=True, bufsize=1,
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)

    def send_request(self, *request: Any) -> tuple[str, bytes]:
        assert self.process.stdin and self.process.stdout
        with contextlib.suppress(BrokenPipeError):
            print(json.dumps(request), file=self.process.stdin)
        if not select.select([self.process.stdout], [], [], REQUEST_TIMEOUT_SECONDS)[0]:
            self.kill()
            return "ETIMEDOUT", b""
        outcome, payload = json.loads(self.process.stdout.readline() or f'["{ABANDONED}", ""]')
        return outcome, bytes.fromhex(payload)

    def read_bytes(self, offset: int, length: int) -> tuple[str, bytes]:
        return self.send_request("read", offset, length)

    def write_bytes(self, offset: int, payload: bytes) -> str:
        return self.send_request("write", offset, payload.hex())[0]

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def disconnect(self) -> None:
        self.process.communicate()


def execute_request(handle: Any, command: str, offset: int, argument: Any) -> str:
    if command == "read":
        return str(handle.pread(argument, offset).hex())
    handle.pwrite(bytes.fromhex(argument), offset)
    return ""


def main() -> None:
    handle = None
    for line in sys.stdin:
        reply = None
        while not reply:
            try:
                handle = handle or connect_uri(sys.argv[1])
                reply = [SUCCESS, execute_request(handle, *json.loads(line))]
            except nbd.Error as error:
                if handle and handle.aio_is_ready():
                    reply = [error.errno, ""]
                else:
                    handle = None
                    time.sleep(RECONNECT_DELAY_SECONDS)
        print(json.dumps(reply), flush=True)
    if handle:
        with contextlib.suppress(nbd.Error):
            handle.shutdown()


if __name__ == "__main__":
    main()
