"""Clients of each listener, faults that end their connections, and checks of who may write.

The volume is "v", and a VM is a qemu-io process that accesses block 0.
"""
import contextlib
import json
import shutil
import subprocess
import tomllib
from pathlib import Path

import nbd

from cluster import wait_until
from harness import (CATENA_BINARY, CURRENT_FORMAT, IO_TIMEOUT, parse_qemu_arguments,
                     require_condition)
from packet_filter import list_hosts, start_partition

DEVICE_PATH = "/machine/peripheral-anon/device[0]/virtio-backend"
LOCAL_LISTENERS = ["unix", "tcp", "local_tls"]
# Exceeds the 30 s after which a silent owner is released, and the 60 s for which a write is held.
HOLD_TIMEOUT = 120


class PausedQemu:
    """A QEMU whose guest never runs."""

    def __init__(self, cluster, arguments):
        self.process = cluster.exit_stack.enter_context(subprocess.Popen(
            ["qemu-system-x86_64", "-S", "-m", "32", "-nodefaults", "-display", "none", "-qmp",
             "stdio", *arguments], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True))
        cluster.exit_stack.callback(self.process.kill)
        self.call_monitor("qmp_capabilities", {})

    def call_monitor(self, command, arguments):
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.process.stdin,
              flush=True)
        while '"return"' not in (line := self.process.stdout.readline()):
            require_condition(line and '"error"' not in line, f"{command} failed: {line}")
        return json.loads(line[line.index("{"):])["return"]

    def read_block(self):
        command = f'qemu-io -d {DEVICE_PATH} "read 0 4k"'
        self.call_monitor("human-monitor-command", {"command-line": command})

    def migrate_machine(self):
        """Discards the memory, and returns "completed" or "failed"."""
        self.call_monitor("migrate", {"uri": "exec:cat >/dev/null"})

        def get_final_status():
            status = self.call_monitor("query-migrate", {})["status"]
            return status if status in ("completed", "failed") else None

        return wait_until(get_final_status, "the migration has ended")

    def write_block(self, character):
        """QEMU does not report the result."""
        command = f'qemu-io -d {DEVICE_PATH} "write -P {ord(character)} 0 4k"'
        self.call_monitor("human-monitor-command", {"command-line": command})


def create_volume(cluster, tenant="default"):
    cluster.run_command("volume", "create", "v", "--size", "16M", "--tenant", tenant)


def create_credential(cluster):
    if not (cluster.directory / "keys.psk").exists():
        cluster.run_command("credential", "create", "host", "--tenant", "default",
                            "--psk-file", cluster.directory / "keys.psk")


def get_arguments(cluster, listener="unix", gateway="gateway-1", volume="v", is_pinned=True,
                  **overrides):
    """Returns those of `volume qemu-args` for one of LOCAL_LISTENERS or "remote_tls", with
    `overrides` in the -blockdev options."""
    tls_options = ()
    if listener.endswith("tls"):
        create_credential(cluster)
        tls_options = ("--tls-dir", cluster.directory, "--psk-identity", "host",
                       *["--local"] * (listener == "local_tls"))
    arguments = cluster.get_qemu_arguments(volume, gateway, *tls_options)
    options = parse_qemu_arguments(arguments)[1]
    if listener in ("tcp", "remote_tls"):
        options["server"] = make_server(get_address(cluster, listener, gateway))
    if not is_pinned:
        options["export"] = volume
    arguments[arguments.index("-blockdev") + 1] = json.dumps({**options, **overrides})
    return arguments


def get_address(cluster, listener, gateway="gateway-1"):
    return cluster.get_node(gateway)["address" if listener == "tcp" else "nbd_tls_address"]


def make_server(address):
    host, port = address.rsplit(":", 1)
    return {"type": "inet", "host": host, "port": port}


def get_socket_uri(cluster, gateway="gateway-1"):
    return f"nbd+unix:///v?socket={cluster.get_node(gateway)['nbd_socket']}"


def connect_tls_client(cluster, listener="remote_tls"):
    """Returns a libnbd handle."""
    options = parse_qemu_arguments(get_arguments(cluster, listener))[1]
    handle = nbd.NBD()
    handle.set_export_name(options["export"])
    handle.set_tls(nbd.TLS_REQUIRE)
    handle.set_tls_psk_file(str(cluster.directory / "keys.psk"))
    handle.set_tls_username("host")
    if listener == "local_tls":
        handle.connect_unix(options["server"]["path"])
    else:
        handle.connect_tcp(options["server"]["host"], options["server"]["port"])
    return handle


def start_writer(cluster, character, listener="unix", gateway="gateway-1", **options):
    machine = cluster.start_qemu(get_arguments(cluster, listener, gateway, **options))
    machine.write_block(character)
    return machine


def start_reader(cluster, listener="unix", gateway="gateway-1", **options):
    machine = cluster.start_qemu(get_arguments(cluster, listener, gateway, **options))
    require_condition(machine.read_character(), f"the read failed: output={machine.output!r}")
    return machine


def take_over_volume(cluster, character="N", gateway="gateway-2", volume="v"):
    """Boots a VM as an operator does when the owner's host is out of reach."""
    cluster.run_command("volume", "attach", volume, gateway)
    return start_writer(cluster, character, gateway=gateway, volume=volume)


def get_runtime_directory(cluster):
    """Returns that of gateway-1."""
    settings = tomllib.loads(Path(cluster.get_node("gateway-1")["config_file"]).read_text())
    [directory] = Path("/dev/shm").glob(f"catena-*-{settings['cluster_id']}/gateway-1-*")
    return directory


def remove_gateway_state(cluster):
    """Removes the data directory of the stopped gateway-1, and the copy of its file `clients`."""
    shutil.rmtree(cluster.get_node("gateway-1")["data_directory"])
    shutil.rmtree(get_runtime_directory(cluster))


def restart_gateway(cluster, loses_clients_file=False):
    cluster.kill("gateway-1")
    if loses_clients_file:
        (cluster.directory / "data/gateway-1/clients").unlink()
        shutil.rmtree(get_runtime_directory(cluster))
    cluster.start("gateway-1")
    wait_until_serving(cluster)


def wait_until_serving(cluster):
    """A gateway that lists the volumes also has the credentials."""
    socket_path = cluster.get_node("gateway-1")["nbd_socket"]

    def can_list_volumes():
        handle = nbd.NBD()
        handle.set_opt_mode(True)
        with contextlib.suppress(nbd.Error):
            handle.connect_unix(socket_path)
            return handle.opt_list(lambda name, description: None) >= 0
        return False

    wait_until(can_list_volumes, "gateway-1 lists the volumes")


def get_compacted_file_size(cluster):
    """A started gateway compacts its `clients` file when it first changes it."""
    cluster.stop("gateway-1")
    restart_gateway(cluster)
    cluster.create_volume("other")
    cluster.connect_client("other")
    return (cluster.directory / "data/gateway-1/clients").stat().st_size


def close_connections(cluster):
    size_bytes = cluster.run_json("volume", "show", "v")["size_bytes"]
    cluster.run_command("volume", "resize", "v", "--size", size_bytes + 4096, "--reconnect")
    wait_for_connection_count(cluster, 0)


def isolate_gateway(cluster, *roles):
    start_partition(list_hosts(cluster, "gateway-1"),
                    list_hosts(cluster, *(roles or ("config", "storage"))))


def upgrade_nodes(cluster):
    """Upgrades the gateways, the servers and the config replicas, and yields after each role."""
    cluster.binary = CATENA_BINARY
    for role in ("gateway", "storage", "config"):
        for node_id in cluster.get_node_ids(role):
            cluster.stop(node_id)
            cluster.start(node_id)
            wait_until(lambda: cluster.run_process("volume", "show", "v").returncode == 0,
                       "the config service answers")
            cluster.wait_until_healthy()
        yield role


def wait_for_format_3(cluster):
    wait_until(lambda: cluster.get_status()["config"]["format"] == CURRENT_FORMAT,
               "the zone has the current format")


def wait_for_connection_count(cluster, count, gateway="gateway-1"):
    wait_until(lambda: cluster.get_metric(gateway, "gateway_connections") == count,
               f"{gateway} has {count} connections")


def wait_until_held(cluster, gateway="gateway-1", client_count=1):
    wait_until(lambda: cluster.get_metric(gateway, "gateway_held_clients") == client_count,
               f"{gateway} holds the writes of {client_count} clients")


def wait_until_stalled(cluster, volume_count=1):
    wait_until(lambda: cluster.get_metric("gateway-1", "gateway_stalled_volumes") >= volume_count,
               f"requests of {volume_count} volumes wait in gateway-1")


def get_owner(cluster, volume="v"):
    return cluster.run_json("volume", "show", volume).get("owner")


def wait_for_owner(cluster, machine, volume="v"):
    """Waits until `volume show` names the process of `machine`, or no owner if that is None."""
    def get_owner_pid():
        owner = get_owner(cluster, volume)
        return owner["pid"] if owner else None

    expected = machine.process.pid if machine else None
    wait_until(lambda: get_owner_pid() == expected, f"the owner's pid is {expected}")


def wait_until_attached(cluster, *gateways):
    wait_until(lambda: sorted(cluster.run_json("volume", "show", "v")["attached_gateways"])
               == list(gateways), f"v is attached on {gateways}")


def assert_write_refused(machine, timeout=IO_TIMEOUT):
    """Asserts that the write in progress gets EPERM."""
    assert machine.wait_for_prompt(timeout), "the write has no reply"
    assert "Operation not permitted" in machine.output, machine.output


def assert_outdated(machine):
    assert machine.start_write("X"), f"the VM is not idle: output={machine.output!r}"
    assert_write_refused(machine)


def assert_owner_unaffected(owner, character="N"):
    assert owner.read_character() == character, owner.output
    assert owner.try_write(character), owner.output


def assert_only_owner_writes(other, owner, character="N"):
    """`other` may be up to date, so that its write is held until the owner's next one."""
    assert other.start_write("X"), f"the VM is not idle: output={other.output!r}"

    def has_reply():
        assert_owner_unaffected(owner, character)
        return other.wait_for_prompt(0)

    wait_until(has_reply, "the other client's write has a reply")
    assert_write_refused(other)
    assert_owner_unaffected(owner, character)
