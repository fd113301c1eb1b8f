"""A libnbd connection on the asyncio event loop."""

import asyncio
import errno
import socket
from typing import Any

import nbd

from record import ABANDONED, DISCONNECTED, SECTOR_BYTES, SUCCESS


def connect_uri(uri: str) -> Any:
    handle = nbd.NBD()
    handle.set_uri_allow_local_file(True)
    handle.connect_uri(uri)
    return handle


class NbdConnection:
    def __init__(self, handle: Any, index: int) -> None:
        self.handle = handle
        self.index = index
        self.sector_count: int = handle.get_size() // SECTOR_BYTES
        # libnbd closes its descriptor on an error, so the event loop watches a duplicate.
        self.socket = socket.socket(fileno=socket.dup(handle.aio_get_fd()))
        self.is_open = True
        self.pending_replies: set[asyncio.Future[str]] = set()
        self.loop = asyncio.get_running_loop()
        self.loop.add_reader(self.socket, self.call_library, "aio_notify_read")

    async def send_request(self, function_name: str, *arguments: Any) -> str:
        """Call the libnbd function `function_name` and return the outcome of its request."""
        if not self.is_open:
            return ABANDONED
        reply = self.loop.create_future()

        def complete_request(error: Any) -> int:
            if not reply.done():
                names = {0: SUCCESS, errno.ENOTCONN: DISCONNECTED}
                reply.set_result(names.get(error.value) or errno.errorcode[error.value])
            return 1

        self.pending_replies.add(reply)
        reply.add_done_callback(self.pending_replies.discard)
        self.call_library(function_name, *arguments, complete_request)
        return str(await reply)

    def call_library(self, function_name: str, *arguments: Any) -> None:
        try:
            getattr(self.handle, function_name)(*arguments)
        except nbd.Error:
            if not (self.handle.aio_is_dead() or self.handle.aio_is_closed()):
                raise
        if self.handle.aio_is_dead() or self.handle.aio_is_closed():
            self.close(DISCONNECTED)
        elif self.handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
            self.loop.add_writer(self.socket, self.call_library, "aio_notify_write")
        else:
            self.loop.remove_writer(self.socket)

    def close(self, outcome: str = ABANDONED) -> None:
        """Close without NBD_CMD_DISC, as a killed client does, and end pending requests."""
        if not self.is_open:
            return
        self.is_open = False
        self.loop.remove_reader(self.socket)
        self.loop.remove_writer(self.socket)
        self.socket.close()
        for reply in self.pending_replies:
            if not reply.done():
                reply.set_result(outcome)
        self.handle = None
