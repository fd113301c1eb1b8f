"""QEMU and remote TLS clients, and faults that end the connections of gateway-1."""
import json
import subprocess

import nbd

from harness import parse_qemu_arguments, require_condition
from packet_filter import add_filter_rules, set_filter_rules

DEVICE_PATH = "/machine/peripheral-anon/device[0]/virtio-backend"


class PausedQemu:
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

    def write_block(self, character):
        command = f'qemu-io -d {DEVICE_PATH} "write -P {ord(character)} 0 4k"'
        self.call_monitor("human-monitor-command", {"command-line": command})


def create_tls_volume(cluster, has_start_ids=False):
    """Returns the `qemu-args` options of the credentials "host" and "backup".

    Without start ids, all clients of a credential have the same arguments: the harder case.
    """
    cluster.has_start_ids = has_start_ids
    cluster.run_command("tenant", "create", "acme")
    options = {}
    for identity in ("host", "backup"):
        key_path = cluster.directory / identity / "keys.psk"
        key_path.parent.mkdir()
        cluster.run_command("credential", "create", identity, "--tenant", "acme",
                            "--psk-file", key_path)
        options[identity] = ("--tls-dir", key_path.parent, "--psk-identity", identity)
    cluster.run_command("volume", "create", "v", "--size", "16M", "--tenant", "acme")
    return options


def connect_tls_client(cluster, options, negotiates_like_qemu=False, arguments=None):
    """Returns a libnbd handle. Its cookies count from 1, as those of newer QEMU versions do."""
    arguments = arguments or cluster.get_qemu_arguments("v", "gateway-1", *options)
    blockdev = parse_qemu_arguments(arguments)[1]
    handle = nbd.NBD()
    handle.set_export_name(blockdev["export"])
    handle.set_tls(nbd.TLS_REQUIRE)
    handle.set_tls_psk_file(str(options[1] / "keys.psk"))
    handle.set_tls_username(options[3])
    if negotiates_like_qemu:
        handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_tcp(blockdev["server"]["host"], blockdev["server"]["port"])
    return handle


def set_source_address(cluster, address):
    """Sets the address from which new connections reach gateway-1."""
    host = cluster.get_node("gateway-1")["nbd_tls_address"].rsplit(":", 1)[0]
    subprocess.run(f"ip route replace local {host}/32 dev lo src {address} table local".split(),
                   check=True)


def reset_client_side(cluster, machine, options):
    """Resets the only TLS connection to gateway-1, as a firewall that lost its state does."""
    arguments = cluster.get_qemu_arguments("v", "gateway-1", *options)
    server = parse_qemu_arguments(arguments)[1]["server"]
    output = subprocess.check_output(
        ["ss", "-Htn", "state", "established", "src", f"{server['host']}:{server['port']}"],
        text=True)
    ports = ",".join(line.rsplit(":")[-1] for line in output.splitlines())
    add_filter_rules(f"tcp sport {{{ports}}} reject with tcp reset")
    require_condition(machine.read_character() is not None, f"no reconnect: {machine.output!r}")
    set_filter_rules()


def restart_gateway(cluster, loses_clients_file=False):
    cluster.stop("gateway-1")
    if loses_clients_file:
        (cluster.directory / "data/gateway-1/clients").unlink()
    cluster.start("gateway-1")
    require_condition(cluster.wait_for_health(), "not healthy after the restart of gateway-1")
