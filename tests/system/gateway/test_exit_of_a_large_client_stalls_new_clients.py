"""The exit of a client of 16,000 volumes does not stall the gateway's new clients."""
import subprocess
import sys
import time

import pytest

from harness import require_condition

VOLUME_COUNT = 16000
MAX_READ_SECONDS = 5
PROBE_SECONDS = 10
TIMEOUT_STATUS = 124
CLIENT_PROGRAM = """
import nbd, resource, sys
from concurrent.futures import ThreadPoolExecutor

def open_volume(index):
    handle = nbd.NBD()
    handle.set_export_name(f"v{index}")
    handle.connect_unix(sys.argv[1])
    handle.pread(4096, 0)
    return handle

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with ThreadPoolExecutor(8) as executor:
    handles = list(executor.map(open_volume, range(int(sys.argv[2]))))
print("ready", flush=True)
sys.stdin.read()
"""


@pytest.mark.parametrize("exits", [pytest.param(False, id="control"),
                                   pytest.param(True, id="exit")])
def test_new_client_is_served(start_cluster, exits):
    cluster = start_cluster(9, "4G")
    cluster.run_command("volume", "create", "v", "--size", "1G", "--count", VOLUME_COUNT)
    cluster.run_command("volume", "create", "other", "--size", "1G")
    socket_path = cluster.get_node("gateway-1")["nbd_socket"]
    process = subprocess.Popen(
        [sys.executable, "-c", CLIENT_PROGRAM, socket_path, str(VOLUME_COUNT)],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    cluster.exit_stack.callback(process.kill)
    require_condition(process.stdout.readline() == "ready\n", "the client has failed")
    if exits:
        process.kill()
        process.wait()

    end_time = time.monotonic() + PROBE_SECONDS
    while time.monotonic() < end_time:
        result = subprocess.run(
            ["timeout", str(MAX_READ_SECONDS), "qemu-io", "-r", "-f", "raw", "-c", "read 0 4096",
             f"nbd+unix:///other?socket={socket_path}"], capture_output=True, text=True)
        assert result.returncode != TIMEOUT_STATUS, f"no first read within {MAX_READ_SECONDS} s"
        require_condition(result.returncode == 0, f"qemu-io has failed: {result}")
        time.sleep(0.2)
