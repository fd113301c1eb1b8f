"""Checks that `catena bench` passes a correct NBD server and fails a faulty one."""

import contextlib
import json
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from cluster import CATENA, MIB, get_error_line, run_program, wait_until

pytestmark = pytest.mark.host_environment

MIXED_WORKLOAD = ("--sizes", "512,1536,4k:5,64k", "--read-fraction", 0.4, "--trim-fraction", 0.1,
                  "--block-skew", 0.99)


@pytest.fixture
def image(work_directory: Path) -> Path:
    path = work_directory / "image"
    path.write_bytes(bytes(4 * MIB))
    return path


def get_uri(image: Path) -> str:
    return f"nbd+unix://?socket={image}.sock"


@contextlib.contextmanager
def serve(image: Path, *arguments: str) -> Iterator[subprocess.Popen[bytes]]:
    """Serves `image` with nbdkit under every export name, and kills nbdkit afterwards.

    Requests are serialized, because a read of the page cache can see half of a concurrent write.
    """
    socket, pid_file = image.with_suffix(".sock"), image.with_suffix(".pid")
    socket.unlink(missing_ok=True)
    pid_file.unlink(missing_ok=True)
    with subprocess.Popen(["nbdkit", "--foreground", "--unix", socket, "--pidfile", pid_file,
                           "--filter=noparallel", "file", image, *arguments],
                          stderr=subprocess.DEVNULL) as server:
        try:
            wait_until(pid_file.exists, "nbdkit listens")
            yield server
        finally:
            server.kill()


def start_bench(image: Path, *arguments: object) -> subprocess.Popen[str]:
    """Starts a load that runs until finish_bench."""
    process = subprocess.Popen(
        [CATENA, "bench", "volume", "--uri", get_uri(image), "--json", "--duration", "2m",
         *map(str, arguments)], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    assert process.stderr.readline() == "load started\n"
    return process


def finish_bench(process: subprocess.Popen[str], expected_status: int) -> dict:
    process.terminate()
    output, errors = process.communicate()
    assert process.returncode == expected_status, errors
    return json.loads(output)


def test_passes_a_correct_server_also_on_data_of_an_earlier_run(image: Path) -> None:
    with serve(image):
        for arguments in (["--prefill"], ["--rate", 2000]):
            report = json.loads(run_program(
                CATENA, "bench", "volume", "--uri", get_uri(image), "--json", "--duration", "1s",
                *MIXED_WORKLOAD, *arguments).stdout)
            assert report["total"]["read"]["count"] > 0 and report["total"]["write"]["count"] > 0
            assert report["wrong_reads"] == report["errors"] == 0


def test_read_back_finds_a_lost_write(image: Path) -> None:
    with serve(image):
        process = start_bench(image, "--prefill", "--rate", 0.001)
        with image.open("r+b") as file:
            file.seek(MIB)
            file.write(bytes(512))
        report = finish_bench(process, expected_status=1)
    assert report["wrong_reads"] == 1
    assert f"offset {MIB} holds zeros" in report["failure_messages"][0]


def test_fails_on_error_replies(image: Path) -> None:
    with serve(image, "--filter=error", "error-pwrite-rate=100%"):
        assert finish_bench(start_bench(image), expected_status=1)["errors"] > 0


def test_open_loop_charges_a_stall_to_every_request_that_arrives_during_it(image: Path) -> None:
    with serve(image) as server:
        process = start_bench(image, "--rate", 500, "--fixed-interval", "--depth", 1)
        server.send_signal(signal.SIGSTOP)
        time.sleep(2)
        server.send_signal(signal.SIGCONT)
        report = finish_bench(process, expected_status=0)
    assert report["total"]["write"]["p50_us"] > 300_000
    assert report["volumes"][0]["longest_stall_seconds"] > 1


def test_resends_after_a_server_restart(image: Path) -> None:
    with serve(image):
        process = start_bench(image, *MIXED_WORKLOAD)
    with serve(image):
        assert finish_bench(process, expected_status=0)["reconnects"] == 1


def test_reports_unanswered_requests(image: Path) -> None:
    with serve(image):
        process = start_bench(image, "--timeout", "2s", "--depth", 4)
    assert finish_bench(process, expected_status=1)["unanswered"] == 4


@pytest.mark.parametrize("arguments, expected", [
    (["--sizes", "1000"], "1000"), (["--read-fraction", 2], "read fraction 2"),
    (["--depth", 0], "depth 0"), ([], "image.sock"), (["volume"], "listed twice")])
def test_rejects_bad_input(image: Path, arguments: list[object], expected: str) -> None:
    result = run_program(CATENA, "bench", "volume", *arguments, "--uri", get_uri(image),
                         check=False)
    assert expected in get_error_line(result)
