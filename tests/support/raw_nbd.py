"""A minimal NBD client that sends what real clients never do, and chooses when to read replies."""

import socket
import struct
import urllib.parse

from cluster import TIMEOUT_SECONDS, wait_until

OPTION_EXPORT_NAME, OPTION_ABORT, OPTION_LIST, OPTION_STARTTLS = 1, 2, 3, 5
OPTION_GO, OPTION_STRUCTURED_REPLY, OPTION_SET_META_CONTEXT = 7, 8, 10
REPLY_ACK = 1
(REPLY_UNSUPPORTED, REPLY_POLICY, REPLY_INVALID, REPLY_TLS_REQUIRED, REPLY_UNKNOWN,
 REPLY_TOO_BIG) = ((1 << 31) + code for code in (1, 2, 3, 5, 6, 9))
READ, WRITE, DISCONNECT, FLUSH, TRIM, CACHE, WRITE_ZEROES, BLOCK_STATUS = range(8)


def encode_string(text: bytes) -> bytes:
    return struct.pack(">I", len(text)) + text


class RawClient:
    """Connects to the host and port of `uri` and completes the greeting."""

    def __init__(self, uri: str, client_flags: int = 3) -> None:
        address = urllib.parse.urlparse(uri)
        self.export = address.path.lstrip("/").encode()
        self.socket = socket.create_connection((address.hostname, address.port or 10809),
                                               TIMEOUT_SECONDS)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        assert self.receive(18) == b"NBDMAGICIHAVEOPT\0\3"
        self.socket.sendall(struct.pack(">I", client_flags))

    def receive(self, length: int) -> bytes:
        data = b""
        while len(data) < length:
            chunk = self.socket.recv(length - len(data))
            assert chunk, "the server closed the connection"
            data += chunk
        return data

    def is_closed(self) -> bool:
        """Waits for the next byte or for the end of the connection."""
        try:
            return self.socket.recv(1) == b""
        except ConnectionResetError:
            return True

    def send_option(self, option: int, data: bytes = b"", length: int | None = None) -> None:
        header = struct.pack(">II", option, len(data) if length is None else length)
        self.socket.sendall(b"IHAVEOPT" + header + data)

    def call_option(self, option: int, data: bytes = b"", length: int | None = None) -> int:
        """Returns the type of the option's last reply."""
        self.send_option(option, data, length)
        while True:
            _, _, reply_type, reply_length = struct.unpack(">QIII", self.receive(20))
            self.receive(reply_length)
            if reply_type == REPLY_ACK or reply_type >> 31:
                return int(reply_type)

    def open_export(self) -> "RawClient":
        assert self.call_option(OPTION_GO, encode_string(self.export) + b"\0\0") == REPLY_ACK
        return self

    def send_request(self, command: int, offset: int = 0, length: int = 0, payload: bytes = b"",
                     flags: int = 0) -> None:
        self.socket.sendall(
            struct.pack(">IHHQQI", 0x25609513, flags, command, 1, offset, length) + payload)

    def receive_error(self) -> int:
        """Reads the header of a simple reply."""
        magic, error, _ = struct.unpack(">IIQ", self.receive(16))
        assert magic == 0x67446698
        return int(error)

    def call(self, command: int, offset: int = 0, length: int = 0, payload: bytes = b"",
             flags: int = 0) -> int:
        self.send_request(command, offset, length, payload, flags)
        return self.receive_error()

    def read(self, offset: int, length: int) -> bytes:
        assert self.call(READ, offset, length) == 0
        return self.receive(length)


def wait_until_listening(uri: str) -> None:
    def try_connect() -> bool:
        try:
            RawClient(uri).socket.close()
        except ConnectionRefusedError:
            return False
        return True

    wait_until(try_connect, f"a gateway listens at {uri}")
