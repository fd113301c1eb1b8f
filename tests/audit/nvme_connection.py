"""An NVMe/TCP host on the asyncio event loop, with the request interface of `NbdConnection`."""

import asyncio
import contextlib
import itertools
import struct
from typing import Any, NamedTuple

from record import ABANDONED, DISCONNECTED, SECTOR_BYTES, SUCCESS

HOST_NQN = b"nqn.2014-08.org.nvmexpress:uuid:a0d17000-0000-4000-8000-000000000000"
(PDU_IC_REQUEST, PDU_IC_RESPONSE, PDU_COMMAND, PDU_RESPONSE, PDU_HOST_DATA, PDU_CONTROLLER_DATA,
 PDU_READY_TO_TRANSFER) = 0, 1, 4, 5, 6, 7, 9
FLAG_LAST_PDU = 4
WRITE, READ, IDENTIFY, WRITE_ZEROES, DATASET_MANAGEMENT, FABRICS = 1, 2, 6, 8, 9, 0x7f
PROPERTY_SET, CONNECT = 0, 1
SGL_IN_CAPSULE, SGL_TRANSPORT = 0x01, 0x5a
COMMON_HEADER = struct.Struct("<BBBBI")
DATA_HEADER = struct.Struct("<HHII4x")
COMMAND = struct.Struct("<BBHI16xQI3xB6I")
IO_QUEUE_COUNT = 4
# Larger writes wait for an R2T.
MAX_IN_CAPSULE_BYTES = 4096
# The NBD error with the same cause, by status.
OUTCOMES = {0: SUCCESS, 0x020: "EPERM", 0x081: "ENOSPC", 0x083: "EPERM"}


class PendingCommand(NamedTuple):
    reply: "asyncio.Future[tuple[str, int]]"
    payload: bytes
    read_buffer: bytearray


class NvmeQueue:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer = reader, writer
        self.command_ids = itertools.cycle(range(0xffff))
        self.commands: dict[int, PendingCommand] = {}
        self.max_data_bytes = 0

    def send_pdu(self, pdu_type: int, header: bytes, data: bytes = b"", flags: int = 0) -> None:
        size = COMMON_HEADER.size + len(header)
        self.writer.write(COMMON_HEADER.pack(pdu_type, flags, size, size if data else 0,
                                             size + len(data)) + header + data)

    def start_command(self, opcode: int, namespace_id: int, dwords: tuple[int, ...], payload: bytes,
                      read_buffer: bytearray) -> "asyncio.Future[tuple[str, int]]":
        """Return the future outcome and result. `dwords` start with dword 10."""
        command_id = next(index for index in self.command_ids if index not in self.commands)
        reply = asyncio.get_running_loop().create_future()
        self.commands[command_id] = PendingCommand(reply, payload, read_buffer)
        data = payload if len(payload) <= MAX_IN_CAPSULE_BYTES else b""
        self.send_pdu(PDU_COMMAND, COMMAND.pack(
            opcode, 0x40, command_id, namespace_id, 0, len(payload) + len(read_buffer),
            SGL_IN_CAPSULE if data else SGL_TRANSPORT, *(dwords + (0,) * 6)[:6]), data)
        return reply

    def send_requested_data(self, command_id: int, tag: int, offset: int, length: int) -> None:
        end = offset + length
        for start in range(offset, end, self.max_data_bytes):
            data = self.commands[command_id].payload[start:min(end, start + self.max_data_bytes)]
            self.send_pdu(PDU_HOST_DATA, DATA_HEADER.pack(command_id, tag, start, len(data)), data,
                          FLAG_LAST_PDU if start + len(data) == end else 0)

    async def receive_pdu(self) -> None:
        pdu_type, _, _, data_offset, size = COMMON_HEADER.unpack(
            await self.reader.readexactly(COMMON_HEADER.size))
        body = await self.reader.readexactly(size - COMMON_HEADER.size)
        if pdu_type == PDU_IC_RESPONSE:
            self.max_data_bytes = struct.unpack_from("<4xI", body)[0]
        elif pdu_type == PDU_READY_TO_TRANSFER:
            self.send_requested_data(*DATA_HEADER.unpack(body))
        elif pdu_type == PDU_CONTROLLER_DATA:
            command_id, _, offset, length = DATA_HEADER.unpack_from(body)
            memoryview(self.commands[command_id].read_buffer)[offset:offset + length] = (
                body[data_offset - COMMON_HEADER.size:])
        elif pdu_type == PDU_RESPONSE:
            result, command_id, status = struct.unpack("<Q4xHH", body)
            status = status >> 1 & 0x7ff
            self.commands.pop(command_id).reply.set_result(
                (OUTCOMES.get(status, f"status {status:#x}"), result))
        else:
            raise ValueError(f"unexpected pdu_type={pdu_type} with body={body.hex()}")


class NvmeConnection:
    """One controller, which spreads its requests over its I/O queues."""

    def __init__(self, index: int) -> None:
        self.index = index
        self.sector_count = 0
        self.is_open = True
        self.queues: list[NvmeQueue] = []
        self.receivers: list[asyncio.Task[None]] = []
        self.queue_indexes = itertools.cycle(range(1, IO_QUEUE_COUNT + 1))

    @property
    def pending_replies(self) -> "list[asyncio.Future[tuple[str, int]]]":
        return [command.reply for queue in self.queues for command in queue.commands.values()]

    async def receive_pdus(self, queue: NvmeQueue) -> None:
        outcome = "protocol error"
        try:
            with contextlib.suppress(OSError, asyncio.IncompleteReadError):
                while True:
                    await queue.receive_pdu()
            outcome = DISCONNECTED
        finally:
            self.close(outcome)

    async def run_command(self, queue_id: int, opcode: int, *dwords: int, namespace_id: int = 1,
                          payload: bytes = b"",
                          read_buffer: bytearray = bytearray()) -> tuple[str, int]:
        if not self.is_open:
            return ABANDONED, 0
        return await self.queues[queue_id].start_command(opcode, namespace_id, dwords, payload,
                                                         read_buffer)

    async def run_setup_command(self, *arguments: int, **options: Any) -> int:
        outcome, result = await self.run_command(*arguments, **options)
        if outcome != SUCCESS:
            raise ConnectionError(f"command {arguments} got {outcome}")
        return result

    async def connect_queue(self, export: Any, controller_id: int) -> int:
        queue_id = len(self.queues)
        queue = NvmeQueue(*await asyncio.open_connection(*export["address"].rsplit(":", 1)))
        self.queues.append(queue)
        queue.send_pdu(PDU_IC_REQUEST, bytes(120))
        await queue.receive_pdu()
        self.receivers.append(asyncio.create_task(self.receive_pdus(queue)))
        return await self.run_setup_command(
            queue_id, FABRICS, queue_id << 16, 127, namespace_id=CONNECT, payload=struct.pack(
                "<16xH238x256s256s256x", controller_id, export["subsystem_nqn"].encode(), HOST_NQN))

    async def connect_export(self, export: Any) -> bool:
        """`export` is the output of `catena nvme create --json`. Return whether it is served."""
        try:
            controller_id = await self.connect_queue(export, 0xffff)
            await self.run_setup_command(0, FABRICS, 0, 0x14, 1, namespace_id=PROPERTY_SET)
            for _ in range(IO_QUEUE_COUNT):
                await self.connect_queue(export, controller_id)
            await self.run_setup_command(0, IDENTIFY, read_buffer=(namespace := bytearray(4096)))
        except (OSError, asyncio.IncompleteReadError):
            self.close()
            return False
        self.sector_count = struct.unpack_from("<Q", namespace)[0]
        return True

    async def send_request(self, function_name: str, argument: Any, offset: int) -> str:
        """Send the command that equals libnbd's `function_name`, and return its outcome."""
        first_sector, queue_id = offset // SECTOR_BYTES, next(self.queue_indexes)
        count = (argument if isinstance(argument, int) else len(argument)) // SECTOR_BYTES
        dwords = (first_sector, 0, count - 1)
        if function_name == "aio_pread":
            reply = self.run_command(queue_id, READ, *dwords, read_buffer=argument)
        elif function_name == "aio_pwrite":
            reply = self.run_command(queue_id, WRITE, *dwords, payload=argument)
        elif function_name == "aio_zero":
            reply = self.run_command(queue_id, WRITE_ZEROES, *dwords)
        else:
            reply = self.run_command(queue_id, DATASET_MANAGEMENT, 0, 4,
                                     payload=struct.pack("<4xIQ", count, first_sector))
        return (await reply)[0]

    def close(self, outcome: str = ABANDONED) -> None:
        """Close without a shutdown, as a host does after a timeout, and end pending requests."""
        self.is_open = False
        for receiver in self.receivers:
            receiver.cancel()
        for queue in self.queues:
            queue.writer.transport.abort()
            while queue.commands:
                if not (reply := queue.commands.popitem()[1].reply).done():
                    reply.set_result((outcome, 0))
