"""Remote TLS clients, and faults that end the connections of gateway-1."""
import subprocess

from harness import parse_qemu_arguments, require_condition
from packet_filter import add_filter_rules, set_filter_rules


def create_tls_volume(cluster):
    """Returns the `qemu-args` options of the credentials "host" and "backup"."""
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
