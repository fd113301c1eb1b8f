"""An NBD proxy that holds chosen reads, so that a test can act at a fixed point of a copy."""
import contextlib
import socket
import struct
import threading

from harness import BLOCK_SIZE, COMMAND_TIMEOUT, require_condition
from socket_proxy import close_socket

OPTION_HEADER = struct.Struct(">8sII")
REQUEST = struct.Struct(">IHHQQI")
NBD_CMD_READ = 0


def receive_bytes(connection, count):
    data = connection.recv(count, socket.MSG_WAITALL) if count else b""
    if len(data) < count:
        raise ConnectionResetError
    return data


class HeldRead:
    """The next read that includes `block`. The reads before and after it pass."""

    def __init__(self, block):
        self.block = block
        self.has_arrived = threading.Event()
        self.forward_request = None

    def wait_for_arrival(self):
        require_condition(self.has_arrived.wait(COMMAND_TIMEOUT), f"no read of block={self.block}")

    def release_request(self):
        self.forward_request()


class NbdReadProxy:
    """Relays the Unix socket at `path` to that at `target_path`, for clients that do not write."""

    def __init__(self, path, target_path):
        self.path, self.target_path = path, target_path
        self.listener = socket.socket(socket.AF_UNIX)
        self.listener.bind(str(path))
        self.listener.listen()
        self.lock = threading.Lock()
        self.awaited_read = None
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def hold_next_read(self, block):
        self.awaited_read = read = HeldRead(block)
        return read

    def close(self):
        close_socket(self.listener)

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                server = socket.socket(socket.AF_UNIX)
                server.connect(str(self.target_path))
                for function in (self.relay_requests, self.relay_replies):
                    threading.Thread(target=function, args=(client, server), daemon=True).start()

    def relay_requests(self, client, server):
        with contextlib.suppress(OSError):
            server.sendall(receive_bytes(client, 4))  # The client's flags.
            while True:
                header = receive_bytes(client, OPTION_HEADER.size)
                magic, _, length = OPTION_HEADER.unpack(header)
                if magic == b"IHAVEOPT":
                    server.sendall(header + receive_bytes(client, length))
                else:
                    self.relay_request(header + receive_bytes(client, REQUEST.size - len(header)),
                                       server)
        close_socket(server)

    def relay_request(self, request, server):
        def forward_request():
            with self.lock:
                server.sendall(request)

        _, _, command, _, offset, length = REQUEST.unpack(request)
        read = self.awaited_read
        if read and command == NBD_CMD_READ and 0 <= read.block * BLOCK_SIZE - offset < length:
            self.awaited_read = None
            read.forward_request = forward_request
            read.has_arrived.set()
        else:
            forward_request()

    def relay_replies(self, client, server):
        with contextlib.suppress(OSError):
            while data := server.recv(1 << 20):
                client.sendall(data)
        close_socket(client)
