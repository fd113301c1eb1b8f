"""A second process with the id of a running storage server causes no wrong result."""

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import CATENA, MIB, wait_until

pytestmark = pytest.mark.host_environment


@pytest.mark.parametrize("has_copied_disk", [False, True])
def test_second_process_of_a_server_is_reported_and_loses_nothing(make_cluster, has_copied_disk):
    cluster = make_cluster(servers=4, racks=4, capacity="64M")
    cluster.create_volume("disk", "1M")
    server = cluster.get_chain("disk")[-1]
    node = cluster.get_node(server)
    with cluster.connect("disk") as handle:
        content = bytearray(os.urandom(MIB))
        handle.pwrite(content, 0)
        data_directory = cluster.directory / "data" / "duplicate"
        if has_copied_disk:
            cluster.pause(server)
            shutil.copytree(node["data_directory"], data_directory)
            cluster.resume(server)
        config_file = Path(node["config_file"]).with_name("duplicate.toml")
        text = Path(node["config_file"]).read_text()
        for pattern, replacement in ((r"(?m)^metrics_address = .*$", ""),
                                     (r"(?m)^(listen_address = .*:)\d+", r"\g<1>7999"),
                                     (r"(?m)^data_directory = .*$",
                                      f'data_directory = "{data_directory}"')):
            text = re.sub(pattern, replacement, text)
        config_file.write_text(text)

        def write_and_check_status():
            for offset in range(0, MIB, MIB // 4):
                content[offset:offset + 4096] = os.urandom(4096)
                handle.pwrite(content[offset:offset + 4096], offset)
                assert handle.pread(MIB, 0) == content
            return any(problem["kind"] == "server_started_twice"
                       for problem in cluster.get_status()["problems"])

        with subprocess.Popen([CATENA, "storage", "--config", config_file]) as duplicate:
            try:
                wait_until(write_and_check_status, f"status reports two processes of {server}")
            finally:
                duplicate.kill()
        cluster.wait_until_healthy()
        assert handle.pread(MIB, 0) == content
