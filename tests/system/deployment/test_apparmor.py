"""The AppArmor rules for QEMU. Loading a profile needs a kernel with AppArmor, so the test compiles
them and matches the parser's expressions against the paths that QEMU opens."""

import re

import pytest

from cluster import REPOSITORY, Cluster, run_program

pytestmark = pytest.mark.host_environment

PROFILE_NAME = "libvirt-3f1c2b9e-5a47-4d0e-9c11-7b6a8e2d4f05"


def compile_rules(directory):
    """Returns the regular expressions into which apparmor_parser converts the paths."""
    profile = directory / "profile"
    profile.write_text(
        f'profile {PROFILE_NAME} {{\n  include "{REPOSITORY}/packaging/apparmor/catena-qemu"\n}}\n')
    output = run_program("/sbin/apparmor_parser", "--skip-kernel-load", "--skip-cache",
                         "--dump=rule-exprs", profile).stderr
    return re.findall(r"(?m)^aare: /\S+\s+->\s+(\S+)$", output)


def test_rules_allow_the_tls_socket_and_directory_but_not_the_plain_socket(cluster, work_directory):
    deployment = Cluster(work_directory / "deployment")
    deployment.run("init", REPOSITORY / "packaging/examples/inventory.toml",
                   "--dir", deployment.directory)
    sockets = re.findall(r"""nbd_socket = ["'](\S+)["']""", deployment.cluster_file.read_text())
    cluster.run("credential", "create", "vm", "--tenant", "default")
    cluster.run("tenant", "certificate", "vm", "--dir", work_directory / "tls")
    expressions = compile_rules(work_directory)

    def is_allowed(path):
        return any(re.fullmatch(expression, path) for expression in expressions)

    assert sockets
    for socket in sockets:
        assert is_allowed(socket.replace("nbd.sock", "nbd.tls")) and not is_allowed(socket)
    for name in ["keys.psk", *(path.name for path in (work_directory / "tls").iterdir())]:
        assert is_allowed(f"/etc/pki/catena/{PROFILE_NAME}/{name}")
        assert not is_allowed(f"/etc/pki/catena/{PROFILE_NAME.replace('3f', '40')}/{name}")
    assert not is_allowed("/etc/catena/gateway-1/node.key")
