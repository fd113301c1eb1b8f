"""The NBD address of a local cluster admits only the user who started it."""
import subprocess
from pathlib import Path

import pytest


@pytest.mark.skipif(Path("/proc/self/uid_map").read_text().split()[2] == "1",
                    reason="a second user needs root")
@pytest.mark.parametrize("settings, admits_others",
                         [([], False), (["gateway.nbd_owner_only=false"], True)])
def test_access_of_another_user(start_cluster, settings, admits_others):
    cluster = start_cluster(settings=settings)
    command = ["qemu-io", "-f", "raw", "-c", "write 0 4096", cluster.create_volume("v", "1M")]
    assert subprocess.run(command).returncode == 0
    assert (subprocess.run(command, user="nobody", cwd="/").returncode == 0) == admits_others
