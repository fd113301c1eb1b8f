"""A blocking NVMe/TCP client that reconnects and resends as Linux does."""

import asyncio
import itertools
import json
from typing import Any

from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from nvme_connection import NvmeConnection
from record import ABANDONED, DISCONNECTED

RECONNECT_DELAY_SECONDS = 0.1
HOST_INDEXES = itertools.count()


def create_export(run: AuditRun, name: str, gateway: str, *options: str) -> Any:
    return json.loads(run.repeat_command("nvme", "create", name, f"host{next(HOST_INDEXES)}",
                                         "--gateway", gateway, "--json", *options))


def delete_export(run: AuditRun, name: str, export: Any) -> None:
    run.repeat_command("nvme", "delete", name, export["host"], repetition_error="no export")


class NvmeHost:
    """It has the interface of `GuestProcess`. Only `kill` may overlap another call."""

    def __init__(self, export: Any) -> None:
        self.export = export
        self.loop = asyncio.new_event_loop()
        self.connection: NvmeConnection | None = None
        self.is_killed = False

    async def resend_request(self, *request: Any) -> str:
        while not self.is_killed:
            if not (self.connection and self.connection.is_open):
                self.connection = NvmeConnection(0)
                await self.connection.connect_export(self.export)
            outcome = await self.connection.send_request(*request)
            if outcome not in (ABANDONED, DISCONNECTED):
                return outcome
            await asyncio.sleep(RECONNECT_DELAY_SECONDS)
        return ABANDONED

    def send_request(self, *request: Any) -> str:
        try:
            return self.loop.run_until_complete(
                asyncio.wait_for(self.resend_request(*request), HEAL_TIMEOUT_SECONDS))
        except TimeoutError:
            return "ETIMEDOUT"

    def read_bytes(self, offset: int, length: int) -> tuple[str, bytes]:
        buffer = bytearray(length)
        return self.send_request("aio_pread", buffer, offset), bytes(buffer)

    def write_bytes(self, offset: int, payload: bytes) -> str:
        return self.send_request("aio_pwrite", payload, offset)

    def close_connection(self) -> None:
        if self.connection:
            self.connection.close()

    def kill(self) -> None:
        self.is_killed = True
        self.loop.call_soon_threadsafe(self.close_connection)

    def disconnect(self) -> None:
        self.close_connection()
        self.loop.run_until_complete(asyncio.sleep(0))
        self.loop.close()
