"""A repeated delete, update or resize must not reach a newer volume of the same name."""
import contextlib
import json
import re
import select
import socket
import subprocess
import threading

import pytest

from admin_api import AdminApi
from harness import (CATENA_BINARY, COMMAND_TIMEOUT, IO_TIMEOUT, make_block, require_condition,
                     wait_until)
from metadata_support import connect_admin_api, list_volume_names

VOLUME_SIZE = 4 << 20
COMMANDS = {"delete": ["delete", "v"],
            "update": ["update", "v", "--read-only"],
            "resize": ["resize", "v", "1G"]}


class ReplyDroppingProxy:
    """Relays TLS connections. Once `has_taken_effect` holds, it drops what the server sends on the
    connections that were open before, as a leader does that hangs between commit and reply."""

    def __init__(self, target_address, has_taken_effect):
        host, port = target_address.rsplit(":", 1)
        self.target_address = (host, int(port))
        self.has_taken_effect = has_taken_effect
        self.listener = socket.create_server((host, 0))  # The certificate names this host.
        self.address = f"{host}:{self.listener.getsockname()[1]}"
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self.relay_bytes, args=[self.listener.accept()[0]],
                                 daemon=True).start()

    def relay_bytes(self, client):
        is_first_attempt = not self.has_taken_effect()
        with (contextlib.suppress(OSError), client,
              socket.create_connection(self.target_address) as server):
            while True:
                source = select.select([client, server], [], [])[0][0]
                if not (data := source.recv(65536)):
                    return
                if source is client:
                    server.sendall(data)
                elif not (is_first_attempt and self.has_taken_effect()):
                    client.sendall(data)


@pytest.mark.parametrize("is_reply_lost", [True, False], ids=["lost_reply", "control"])
@pytest.mark.parametrize("operation", COMMANDS)
def test_command_changes_only_the_volume_that_it_first_reached(cluster, operation, is_reply_lost):
    """The command takes effect, but its reply is lost. Another operator reuses the name for another
    tenant before the command's attempt timeout of 15 s."""
    cluster.run_command("tenant", "create", "bob")
    cluster.run_command("volume", "create", "v", "--size", VOLUME_SIZE)

    api = AdminApi(cluster)
    leader_address = api.get_address()

    def has_taken_effect():
        """Starts no process, because the proxy calls it within the timeout of a TLS handshake."""
        while (response := api.send("GET", "/v1/volumes", address=leader_address)).status == 503:
            pass
        return not any(volume["tenant"] == "default" and not volume["read_only"]
                       and volume["size_bytes"] == VOLUME_SIZE
                       for volume in response.parse_json()["volumes"])

    proxy = ReplyDroppingProxy(leader_address, has_taken_effect if is_reply_lost else lambda: False)
    cluster.exit_stack.callback(proxy.listener.close)
    cluster_file = cluster.directory / "proxied.toml"
    cluster_file.write_text(re.sub(r"admin_addresses = .*",
                                   f"admin_addresses = {json.dumps([proxy.address])}",
                                   (cluster.directory / "cluster.toml").read_text()))
    command = subprocess.Popen([CATENA_BINARY, "volume", *COMMANDS[operation], "--cluster",
                                cluster_file],
                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    cluster.exit_stack.callback(command.kill)

    require_condition(wait_until(has_taken_effect, IO_TIMEOUT),
                      f"the first {operation} was not committed")
    if operation != "delete":
        cluster.run_command("volume", "delete", "v", "--force")
    cluster.run_command("volume", "create", "v", "--size", VOLUME_SIZE, "--tenant", "bob")
    client = cluster.connect_client("v")
    client.write_data(make_block("N"), 0)
    client.close_connection()

    output = command.communicate(timeout=COMMAND_TIMEOUT)[0]
    volumes = [(volume["name"], volume["tenant"], volume["size_bytes"], volume["read_only"])
               for volume in cluster.run_json("volume", "list")]
    assert volumes == [("v", "bob", VOLUME_SIZE, False)], (
        f"the {operation} reached the newer volume: returncode={command.returncode} "
        f"output={output!r}")
    assert cluster.connect_client("v").read_data(0) == make_block("N")


@pytest.mark.parametrize("tenant, does_leader_fail",
                         [("bob", False), ("default", True), ("default", False)],
                         ids=["other_tenant", "next_leader", "same_tenant_and_leader"])
def test_repetition_without_idempotency_key_keeps_newer_volume(cluster, tenant, does_leader_fail):
    """An API client reads no reply to its deletion, and repeats it after the name was reused."""
    def send_deletion():
        leader = cluster.run_json("status")["config"]["leader"]
        connection, headers = connect_admin_api(cluster, leader)
        cluster.exit_stack.callback(connection.close)
        connection.request("DELETE", "/v1/volumes/v?force=true", headers=headers)
        return leader, connection

    cluster.run_command("tenant", "create", "bob")
    cluster.run_command("volume", "create", "v", "--size", VOLUME_SIZE)
    first_leader = send_deletion()[0]
    require_condition(wait_until(lambda: not list_volume_names(cluster), IO_TIMEOUT),
                      "v was not deleted")
    if does_leader_fail:
        cluster.kill(first_leader)
    cluster.run_command("volume", "create", "v", "--size", VOLUME_SIZE, "--tenant", tenant)
    status = send_deletion()[1].getresponse().status
    assert (status, list_volume_names(cluster)) == (428, ["v"])
