"""A TCP proxy on loopback that can hold back what its clients send."""

import contextlib
import socket
import threading


def close_socket(connection: socket.socket) -> None:
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)
    connection.close()


class SocketProxy:
    """Relays connections to `target`, "HOST:PORT", which does not see a client's close."""

    def __init__(self, target: str) -> None:
        host, port = target.rsplit(":", 1)
        self.target = (host, int(port))
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.sockets = [self.listener]
        self.is_open = threading.Event()  # Clear it to hold the clients' bytes.
        self.is_open.set()
        self.is_holding_bytes = False
        self.reply_count = 0
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = self.listener.accept()[0]
                try:
                    server = socket.create_connection(self.target)
                except ConnectionRefusedError:
                    client.close()
                    continue
                self.sockets += [client, server]
                for function in (self.relay_requests, self.relay_replies):
                    threading.Thread(target=function, args=(client, server), daemon=True).start()

    def relay_requests(self, client: socket.socket, server: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := client.recv(65536):
                self.is_holding_bytes = not self.is_open.is_set()
                self.is_open.wait()
                server.sendall(data)

    def relay_replies(self, client: socket.socket, server: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := server.recv(65536):
                self.reply_count += 1
                client.sendall(data)
        close_socket(client)

    def close_connections(self) -> None:
        while len(self.sockets) > 1:
            close_socket(self.sockets.pop())

    def close(self) -> None:
        close_socket(self.listener)
        self.close_connections()
        self.is_open.set()
