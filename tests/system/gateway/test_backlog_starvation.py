"""A connection's first write does not wait for requests that an earlier one sends later."""
import json
import subprocess
import time

import pytest

from harness import parse_qemu_arguments, require_condition

READER_SECONDS = 20
WRITE_TIMEOUT = 10


def create_filled_volume(cluster, *options):
    cluster.run_command("volume", "create", "v", "--size", "32M", *options)
    client = cluster.connect_client("v")
    client.write_data(b"D" * (32 << 20), 0)
    client.close_connection()


def get_socket_uri(cluster):
    options = parse_qemu_arguments(cluster.get_qemu_arguments("v"))[1]
    return f"nbd+unix:///v?socket={options['server']['path']}"


@pytest.mark.parametrize("reader_iodepth", [16, 2], ids=["trigger", "control"])
def test_fio_writer_job_progresses_beside_sequential_reader_job(cluster, reader_iodepth):
    """One fio process: a job reads with bs=1M, and a job that starts 2 s later writes 4 KiB."""
    create_filled_volume(cluster)
    output_path = cluster.directory / "fio.json"
    subprocess.run(
        ["fio", "--output-format=json", f"--output={output_path}", "--ioengine=nbd",
         f"--uri={get_socket_uri(cluster)}", "--size=32M",
         "--name=reader", "--rw=read", "--bs=1M", f"--iodepth={reader_iodepth}", "--time_based",
         f"--runtime={READER_SECONDS}",
         "--name=writer", "--rw=randwrite", "--bs=4k", "--startdelay=2", "--number_ios=10"],
        check=True, timeout=120)
    jobs = {job["jobname"]: job for job in json.loads(output_path.read_text())["jobs"]}
    max_latency_seconds = jobs["writer"]["write"]["lat_ns"]["max"] / 1e9
    print(f"max_latency_seconds={max_latency_seconds}")
    assert max_latency_seconds < WRITE_TIMEOUT


@pytest.mark.parametrize("reader_identity", ["host", "backup"], ids=["trigger", "control"])
def test_tls_vm_writes_while_nbdcopy_reads_from_same_host(cluster, reader_identity):
    """nbdcopy reads the volume over TLS, and a VM with the same credential starts.

    The bandwidth limit only keeps the copy of the small volume running for 32 s. The control uses
    another credential for nbdcopy.
    """
    cluster.run_command("tenant", "create", "acme")
    for identity in ("host", "backup"):
        key_path = cluster.directory / identity / "keys.psk"
        key_path.parent.mkdir()
        cluster.run_command("credential", "create", identity, "--tenant", "acme",
                            "--psk-file", key_path)
    create_filled_volume(cluster, "--tenant", "acme")
    cluster.run_command("volume", "resize", "v", "--size", "1G")
    cluster.run_command("volume", "update", "v", "--bandwidth-limit", "32M")
    tls_options = ("--tls-dir", cluster.directory / "host", "--psk-identity", "host")
    address = cluster.get_node("gateway-1")["nbd_tls_address"]
    reader = subprocess.Popen(
        ["nbdcopy", "--no-extents", f"nbds://{reader_identity}@{address}/"
         f"{cluster.get_pinned_name('v')}"
         f"?tls-psk-file={cluster.directory / reader_identity}/keys.psk", "null:"])
    cluster.exit_stack.callback(reader.wait)
    cluster.exit_stack.callback(reader.kill)
    time.sleep(2)
    machine = cluster.start_vm("v", "gateway-1", *tls_options)
    require_condition(reader.poll() is None, "nbdcopy has already exited")
    start_time = time.monotonic()
    is_written = machine.try_write("N", 60)
    write_seconds = time.monotonic() - start_time
    print(f"is_written={is_written} write_seconds={write_seconds} reader_status={reader.poll()}")
    assert is_written and write_seconds < WRITE_TIMEOUT
