"""`status` reports the requests that wait for a gateway's own disk."""
import contextlib
import subprocess

from harness import IO_TIMEOUT, wait_until


def test_status_reports_a_write_that_waits_for_the_gateways_disk(cluster):
    directory = cluster.directory / "data/gateway-1"
    cluster.stop("gateway-1")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", directory], check=True)
    cluster.exit_stack.callback(subprocess.run, ["umount", "-l", directory])
    cluster.start("gateway-1")
    cluster.run_command("volume", "create", "v", "--size", "16M")
    with contextlib.suppress(OSError):
        (directory / "filler").write_bytes(bytes(2 << 20))
    machine = cluster.start_vm("v")
    machine.start_write("a")
    assert wait_until(lambda: any(problem["kind"] == "guest_stall"
                                  for problem in cluster.get_status()["problems"]), IO_TIMEOUT)
    (directory / "filler").unlink()
    assert machine.wait_for_write(IO_TIMEOUT)
