"""The loopback addresses of a local cluster admit only the user who started it."""
import contextlib
import os
import subprocess
from pathlib import Path

import pytest


@pytest.mark.skipif(Path("/proc/self/uid_map").read_text().split()[2] == "1",
                    reason="a second user needs root")
@pytest.mark.parametrize("settings, admits_others",
                         [([], False), (["gateway.nbd_owner_only=false"], True)])
def test_access_of_another_user(start_cluster, settings, admits_others):
    cluster = start_cluster(settings=settings)
    gateway_config = Path(cluster.get_node("gateway-1")["config_file"]).read_text()
    assert settings or "nbd_owner_only" not in gateway_config  # So a deployment has it too.
    command = ["qemu-io", "-f", "raw", "-c", "write 0 4096", cluster.create_volume("v", "1M")]
    assert subprocess.run(command).returncode == 0
    assert (subprocess.run(command, user="nobody", cwd="/").returncode == 0) == admits_others


@pytest.mark.skipif(Path("/proc/self/uid_map").read_text().split()[2] == "1",
                    reason="a second user needs root")
def test_nvme_target_answers_no_other_user(cluster):
    def get_answer(user):
        connection_request = bytes([0, 0, 128, 0, 128]).ljust(128, b"\0")
        with subprocess.Popen(
                ["busybox", "nc", *cluster.get_node("gateway-1")["nvme_address"].split(":")],
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, user=user, cwd="/") as client:
            with contextlib.suppress(BrokenPipeError):
                os.write(client.stdin.fileno(), connection_request)
            return client.stdout.read(128)

    assert len(get_answer("root")) == 128
    assert get_answer("nobody") == b""
