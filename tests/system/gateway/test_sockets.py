"""The gateway's Unix sockets, and their links."""
import os
import re
from pathlib import Path

from cluster import run_program
from harness import parse_qemu_arguments
from ownership_support import (create_credential, create_volume, get_arguments, restart_gateway,
                               start_writer)


def test_tls_socket_requires_a_credential_of_the_tenant(cluster):
    create_volume(cluster)
    create_credential(cluster)
    cluster.run_command("tenant", "create", "other")
    cluster.create_volume("other", "1M", "--tenant", "other")
    socket_path = Path(cluster.get_node("gateway-1")["nbd_socket"]).with_suffix(".tls")
    query = f"socket={socket_path}&tls-psk-file={cluster.directory / 'keys.psk'}"
    run_program("nbdinfo", f"nbds+unix://host@/v?{query}")
    for uri in (f"nbds+unix://host@/other?{query}", f"nbd+unix:///v?socket={socket_path}"):
        assert run_program("nbdinfo", uri, check=False).returncode != 0


def test_qemu_arguments_use_the_socket_link(cluster):
    create_volume(cluster)
    gateway = cluster.get_node("gateway-1")
    link = cluster.directory / "nbd.sock"
    link.symlink_to("socket-of-an-earlier-gateway")
    for path in (Path(gateway["config_file"]), cluster.cluster_file):
        path.write_text(re.sub(r"(?m)^nbd_socket = ", f'nbd_socket_link = "{link}"\n\\g<0>',
                               path.read_text()))
    restart_gateway(cluster)
    options = parse_qemu_arguments(get_arguments(cluster))[1]
    assert os.path.samefile(options["server"]["path"], gateway["nbd_socket"])
    for listener in ("unix", "local_tls"):
        assert get_arguments(cluster, listener) == get_arguments(cluster, listener, "gateway-2")
        start_writer(cluster, "L", listener).quit_process()
