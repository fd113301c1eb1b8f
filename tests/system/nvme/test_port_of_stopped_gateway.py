"""No other user can listen where the kernel reconnects to a gateway that is down."""
import subprocess
import sys
from pathlib import Path

import pytest

from harness import require_condition

LISTEN_SCRIPT = """
import socket, sys
try:
    socket.create_server((sys.argv[1], int(sys.argv[2])))
    print("listening")
except OSError:
    print("refused")
"""


@pytest.mark.skipif(Path("/proc/self/uid_map").read_text().split()[2] == "1",
                    reason="a second user needs root")
@pytest.mark.open_bug("stopped")
@pytest.mark.parametrize("is_stopped", [True, False], ids=["stopped", "control"])
def test_other_user_cannot_listen_on_the_nvme_address(cluster, is_stopped):
    address = cluster.get_node("gateway-1")["nvme_address"]
    if is_stopped:
        cluster.kill("gateway-1")
    result = subprocess.run([sys.executable, "-c", LISTEN_SCRIPT, *address.split(":")],
                            user="nobody", cwd="/", capture_output=True, text=True)
    require_condition(result.returncode == 0, result.stderr)
    assert result.stdout == "refused\n"
