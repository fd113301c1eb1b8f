"""The connections of one client without a token displace those of no other client."""
import contextlib
import select
import socket

from admin_api import AdminApi
from harness import IO_TIMEOUT, require_condition

CONNECTION_COUNT = 600  # The server keeps 512.


def test_idle_connections_close_only_those_of_their_own_address(cluster):
    api = AdminApi(cluster)
    address = api.get_address()
    host, port = address.rsplit(":", 1)
    connection = api.connect(address)

    def get_status_code():
        connection.request("GET", "/v1/settings", headers={"Authorization": f"Bearer {api.token}"})
        with contextlib.suppress(OSError), connection.getresponse() as response:
            response.read()
            return response.status

    require_condition(get_status_code() == 200, "the first request fails")
    with contextlib.ExitStack() as stack:
        idle_sockets = [
            stack.enter_context(socket.create_connection((host, int(port)), IO_TIMEOUT,
                                                         source_address=("127.250.0.1", 0)))
            for _ in range(CONNECTION_COUNT)]
        poller = select.poll()
        poller.register(idle_sockets[0], select.POLLIN)
        require_condition(poller.poll(IO_TIMEOUT * 1000), "the server has closed no connection")

        assert get_status_code() == 200
