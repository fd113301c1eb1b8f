"""Imports of other programs' images, and copies during ordinary operations."""
import os
import re
import shutil
import struct
import subprocess
import time
from pathlib import Path

import pytest

from harness import CATENA_BINARY, CATENA_0_2_1_BINARY, require_condition, wait_until


def make_vhd_footer(size, creator):
    """Returns the footer of a fixed VHD below 34 MiB, with the geometry of the specification."""
    footer = struct.pack(">8sIIQI4sI4sQQHBBII", b"conectix", 2, 0x10000, 2**64 - 1, 0, creator,
                         0x70000, b"Wi2k", size, size, size // 512 // 17 // 4, 4, 17, 2, 0)
    footer = (footer + os.urandom(16)).ljust(512, b"\0")
    return footer[:64] + struct.pack(">I", ~sum(footer) & 0xFFFFFFFF) + footer[68:]


@pytest.mark.parametrize("creator", [b"wa\0\0", b"vbox", b"win "],
                         ids=["azure", "virtualbox", "control_hyper_v"])
def test_vhd_is_imported_whole(cluster, creator):
    """For most creators qemu-img takes the size from the geometry, which is rounded down."""
    data = os.urandom(16 << 20)
    (path := cluster.directory / "disk.vhd").write_bytes(data + make_vhd_footer(len(data), creator))
    if cluster.try_command("volume", "import", "v", path, "--format", "vpc"):
        with cluster.connect("v") as handle:
            assert handle.get_size() >= len(data)
            is_equal = handle.pread(len(data), 0) == data
        assert is_equal
    else:
        require_condition(creator != b"win ", "the control was refused")


@pytest.mark.parametrize("command", ["stop", "kill"])
def test_export_outlasts_gateway_restart(cluster, command):
    data = os.urandom(24 << 20)
    cluster.run_command("volume", "create", "v", "--size", len(data))
    with cluster.connect("v") as handle:
        handle.pwrite(data, 0)
    cluster.run_command("volume", "update", "v", "--bandwidth-limit", "6M")
    path = cluster.directory / "backup.raw"
    process = subprocess.Popen([cluster.binary, "volume", "export", "v", path], text=True,
                               env=cluster.environment, stderr=subprocess.PIPE)
    require_condition(wait_until(
        lambda: sum(part.stat().st_blocks for part in path.parent.glob("*.partial-*/*")) * 512
        >= 4 << 20, 60, 0.02) and process.poll() is None, "the export is not in progress")
    getattr(cluster, command)("gateway-1")
    cluster.start("gateway-1")
    error = process.communicate(timeout=100)[1]
    assert process.returncode == 0, error
    is_equal = path.read_bytes() == data
    assert is_equal


@pytest.mark.parametrize("command", ["export", "import"])
def test_verification_waits_for_a_restarting_gateway(cluster, command):
    """A wrapper of qemu-img holds the comparison until the gateway has stopped."""
    directory = cluster.directory / "wrapper"
    directory.mkdir()
    (directory / "qemu-img").write_text(f"""#!/bin/sh
case " $* " in *" compare "*)
  touch {directory}/reached
  until [ -e {directory}/released ]; do sleep 0.05; done
esac
exec {shutil.which("qemu-img")} "$@"
""")
    (directory / "qemu-img").chmod(0o755)
    path = cluster.directory / "disk.raw"
    if command == "export":
        cluster.run_command("volume", "create", "v", "--size", "1M")
    else:
        path.write_bytes(os.urandom(1 << 20))
    process = subprocess.Popen(
        [cluster.binary, "volume", command, "v", path], text=True, stderr=subprocess.PIPE,
        env={**cluster.environment, "PATH": f"{directory}:{os.environ['PATH']}"})
    cluster.exit_stack.callback(process.kill)
    cluster.exit_stack.callback((directory / "released").touch)
    require_condition(wait_until((directory / "reached").exists, 60), "no comparison has begun")
    cluster.stop("gateway-1")
    (directory / "released").touch()
    assert not wait_until(lambda: process.poll() is not None, 2), process.stderr.read()
    cluster.start("gateway-1")
    error = process.communicate(timeout=100)[1]
    assert process.returncode == 0, error


@pytest.mark.loop_device
@pytest.mark.parametrize("gateway_binary", [CATENA_0_2_1_BINARY, CATENA_BINARY],
                         ids=["previous_release", "control_current"])
def test_service_user_exports_before_gateway_is_restarted(start_cluster, gateway_binary):
    """`daemon` stands for the user catena, and `nobody` for catena-gateway."""
    cluster = start_cluster(binary=gateway_binary)
    cluster.run_command("volume", "create", "v", "--size", "1M")
    cluster.stop("gateway-1")
    node = cluster.get_node("gateway-1")
    # During an upgrade the cluster file is still that of the previous release.
    cluster.cluster_file.write_text(
        re.sub(r"(?m)^nvme_address = .*\n", "", cluster.cluster_file.read_text()))
    subprocess.run(["chown", "-R", "daemon:daemon", cluster.directory], check=True)
    for path in (cluster.directory, cluster.directory / "hosts"):
        path.chmod(0o751)
    Path(node["nbd_socket"]).unlink(missing_ok=True)
    cluster.run_command("gateway", "grant", node["config_file"], "--user", "nobody")
    gateway = subprocess.Popen([gateway_binary, "gateway", "--config", node["config_file"]],
                               user="nobody", group="nogroup", extra_groups=[])
    cluster.exit_stack.callback(gateway.kill)
    require_condition(wait_until(lambda: os.path.exists(node["nbd_socket"]), 20), "no socket")
    time.sleep(1)
    for index, cluster.binary in enumerate((CATENA_0_2_1_BINARY, CATENA_BINARY)):
        result = cluster.run_process("volume", "export", "v", cluster.directory / f"{index}.raw",
                                     user="daemon", group="daemon", extra_groups=[])
        require_condition(index == 1 or result.returncode == 0, result.stderr)
    assert result.returncode == 0, result.stderr
