"""A minimal NVMe/TCP host, which controls exactly what it sends and when."""

import socket
import struct
from dataclasses import dataclass
from typing import Any

from cluster import TIMEOUT_SECONDS

SECTOR_SIZE = 512
PDU_COMMAND, PDU_RESPONSE, PDU_DATA = 4, 5, 7
FLUSH, WRITE, READ, WRITE_ZEROES = 0x00, 0x01, 0x02, 0x08
GET_LOG_PAGE, IDENTIFY, SET_FEATURES, REQUEST_EVENT, FABRICS = 0x02, 0x06, 0x09, 0x0c, 0x7f
WRITE_PROTECTED, RESERVATION_CONFLICT = 0x020, 0x083
INVALID_CONNECT_PARAMETER, INVALID_HOST = 0x182, 0x184
HOST_NQN = "nqn.2014-08.org.nvmexpress:uuid:11111111-2222-3333-4444-555555555555"


class NvmeError(Exception):
    def __init__(self, status: int) -> None:
        super().__init__(f"NVMe status {status:#x}")
        self.status = status


@dataclass
class Reply:
    result: int
    data: bytes


class Queue:
    def __init__(self, address: str) -> None:
        host, port = address.rsplit(":", 1)
        self.socket = socket.create_connection((host, int(port)), TIMEOUT_SECONDS)
        self.command_id = 0
        self.socket.sendall(struct.pack("<BBBBI120x", 0, 0, 128, 0, 128))
        self.receive_pdu()

    def receive_bytes(self, length: int) -> bytes:
        data = b""
        while len(data) < length:
            if not (chunk := self.socket.recv(length - len(data))):
                raise ConnectionError("the target has closed the connection")
            data += chunk
        return data

    def receive_pdu(self) -> tuple[int, bytes]:
        pdu_type, length = struct.unpack("<B3xI", self.receive_bytes(8))
        return pdu_type, self.receive_bytes(length - 8)

    def encode_command(self, opcode: int, *dwords: int, namespace_id: int = 1, data: bytes = b"",
                       reply_size: int = 0) -> bytes:
        """`dwords` start with dword 10."""
        self.command_id = (self.command_id + 1) % 0x10000
        return struct.pack("<BBBBI BBHI16x QI3xB 6I", PDU_COMMAND, 0, 72, 72 if data else 0,
                           72 + len(data), opcode, 0x40, self.command_id, namespace_id, 0,
                           len(data) + reply_size, 0x01 if data else 0x5a,
                           *(dwords + (0,) * 6)[:6]) + data

    def start_command(self, *arguments: int, **options: Any) -> None:
        self.socket.sendall(self.encode_command(*arguments, **options))

    def receive_reply(self) -> Reply:
        data = b""
        while (pdu := self.receive_pdu())[0] == PDU_DATA:
            data += pdu[1][16:]
        assert pdu[0] == PDU_RESPONSE, pdu
        result, status = struct.unpack("<Q6xH", pdu[1])
        if status:
            raise NvmeError(status >> 1 & 0x7ff)
        return Reply(result, data)

    def run_command(self, *arguments: int, **options: Any) -> Reply:
        self.start_command(*arguments, **options)
        return self.receive_reply()

    def encode_write(self, data: bytes, offset: int) -> bytes:
        return self.encode_command(WRITE, *encode_range(offset, len(data)), data=data)


def encode_range(offset: int, length: int) -> tuple[int, int, int]:
    high_bits, low_bits = divmod(offset // SECTOR_SIZE, 1 << 32)
    return low_bits, high_bits, length // SECTOR_SIZE - 1


class Controller:
    """`export` is the output of `catena nvme create --json`."""

    def __init__(self, export: dict[str, Any], host_nqn: str = HOST_NQN) -> None:
        def connect_queue(queue_id: int, controller_id: int) -> tuple[Queue, int]:
            queue = Queue(export["address"])
            data = struct.pack("<16xH238x256s256s256x", controller_id,
                               export["subsystem_nqn"].encode(), host_nqn.encode())
            return queue, queue.run_command(FABRICS, queue_id << 16, 127, namespace_id=1,
                                            data=data).result

        self.admin_queue, controller_id = connect_queue(0, 0xffff)
        self.admin_queue.run_command(FABRICS, 0, 0x14, 1, namespace_id=0)
        self.io_queue, _ = connect_queue(1, controller_id)

    def start_write(self, data: bytes, offset: int = 0) -> None:
        self.io_queue.socket.sendall(self.io_queue.encode_write(data, offset))

    def write(self, data: bytes, offset: int = 0) -> None:
        self.start_write(data, offset)
        self.io_queue.receive_reply()

    def read(self, length: int, offset: int = 0) -> bytes:
        return self.io_queue.run_command(READ, *encode_range(offset, length),
                                         reply_size=length).data

    def identify_namespace(self) -> bytes:
        return self.admin_queue.run_command(IDENTIFY, 0, reply_size=4096).data

    def close(self) -> None:
        self.io_queue.socket.close()
        self.admin_queue.socket.close()
