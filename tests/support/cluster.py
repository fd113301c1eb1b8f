"""Controls a local Catena cluster through the `catena` program."""

import contextlib
import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

import nbd

REPOSITORY = Path(__file__).resolve().parents[2]
CATENA = Path(os.environ.get("CATENA_BINARY", REPOSITORY / "build" / "catena")).resolve()
KIB = 1 << 10
MIB = 1 << 20
GIB = 1 << 30
STALE_STATUS = 3  # The exit status of a read that no confirmed config leader answered.
# Bounds a hang. Tests do not assert speed, so this is far above any expected duration.
TIMEOUT_SECONDS = 120.0

Value = TypeVar("Value")


def wait_until(get_value: Callable[[], Value], description: str,
               timeout: float = TIMEOUT_SECONDS) -> Value:
    """Polls `get_value` and returns its first true result."""
    deadline = time.monotonic() + timeout
    while not (value := get_value()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {timeout} s waiting until {description}")
        time.sleep(0.05)
    return value


def run_program(*arguments: object, check: bool = True, timeout: float = TIMEOUT_SECONDS,
                **options: Any) -> subprocess.CompletedProcess[str]:
    """Runs a program and captures its output. With `check`, asserts that it exits with 0."""
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True,
                            text=True, timeout=timeout, **options)
    if check:
        assert_success(result)
    return result


def assert_success(result: subprocess.CompletedProcess[str]) -> None:
    assert result.returncode == 0, (
        f"{result.args} exited with {result.returncode}:\n{result.stdout}{result.stderr}")


def get_error_line(result: subprocess.CompletedProcess[str]) -> str:
    """Asserts that a `catena` command failed with exactly one line, and returns that line."""
    assert result.returncode in (1, 2), f"{result.args} exited with {result.returncode}"
    assert len(result.stderr.splitlines()) == 1, result.stderr
    return result.stderr.strip()


def extract_fixture(name: str, directory: Path) -> None:
    archive = REPOSITORY / "tests" / "fixtures" / f"{name}.tar.xz"
    run_program("tar", "--extract", "--no-same-owner", "--file", archive, "-C", directory)


def is_process_stopped(pid: int) -> bool:
    try:
        return all("\nState:\tT" in path.read_text()
                   for path in Path(f"/proc/{pid}/task").glob("*/status"))
    except (FileNotFoundError, ProcessLookupError):  # A thread has just exited.
        return False


class Cluster:
    """A cluster of `catena dev up` in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.cluster_file = directory / "cluster.toml"
        self.environment = {**os.environ, "CATENA_CLUSTER": str(self.cluster_file)}

    def run(self, *arguments: object, check: bool = True,
            **options: Any) -> subprocess.CompletedProcess[str]:
        """Runs `catena` against this cluster, and repeats a read until its answer is current.

        `check` and `options` are those of run_program.
        """
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            result = run_program(CATENA, *arguments, env=self.environment, check=False, **options)
            if result.returncode != STALE_STATUS or time.monotonic() > deadline:
                break
        if check:
            assert_success(result)
        return result

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run(*arguments, "--json").stdout)

    def run_failing(self, *arguments: object) -> str:
        """Runs a command that must fail, and returns its error line."""
        return get_error_line(self.run(*arguments, check=False))

    def up(self, *arguments: object) -> None:
        self.run("dev", "up", "--dir", self.directory, *arguments)

    def down(self) -> None:
        self.run("dev", "down", "--dir", self.directory)

    def ps(self, role: str | None = None) -> list[dict[str, Any]]:
        nodes = self.run_json("dev", "ps", "--dir", self.directory)
        return [node for node in nodes if role in (None, node["role"])]

    def get_node(self, node_id: str) -> dict[str, Any]:
        node: dict[str, Any] = self.run_json("dev", "ps", "--dir", self.directory, node_id)[0]
        return node

    def get_node_ids(self, role: str | None = None) -> list[str]:
        return [node["id"] for node in self.ps(role)]

    def start(self, *node_ids: str) -> None:
        """Starts the given nodes, or all stopped nodes."""
        self.run("dev", "start", "--dir", self.directory, *node_ids)

    def stop(self, *node_ids: str) -> None:
        """Sends SIGTERM to the given nodes, or to all, and waits until they have ended."""
        self.run("dev", "stop", "--dir", self.directory, *node_ids)

    def kill(self, *node_ids: str) -> None:
        """Sends SIGKILL to the given nodes, or to all, and waits until they have ended."""
        self.run("dev", "stop", "--force", "--dir", self.directory, *node_ids)

    def pause(self, *node_ids: str) -> None:
        """Sends SIGSTOP, and waits because the threads of a process keep running for a moment."""
        pids = [self.get_node(node_id)["pid"] for node_id in node_ids]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: all(map(is_process_stopped, pids)), f"{node_ids} have stopped")

    def resume(self, *node_ids: str) -> None:
        for node_id in node_ids:
            os.kill(self.get_node(node_id)["pid"], signal.SIGCONT)

    def get_status(self) -> dict[str, Any]:
        status: dict[str, Any] = self.run_json("status")
        return status

    def get_metric(self, node_id: str, name: str) -> float:
        """Returns the sum of the node's samples of the metric `catena_<name>`."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f"http://{self.get_node(node_id)['metrics_address']}/metrics") as response:
            text = response.read().decode()
        values = re.findall(rf"^catena_{name}(?:{{.*}})? (\S+)$", text, re.MULTILINE)
        assert values, name
        return sum(map(float, values))

    def wait_until_healthy(self, timeout: float = TIMEOUT_SECONDS) -> None:
        """Waits until every volume has exactly three reachable full copies."""
        def is_healthy() -> bool:
            volumes = self.get_status()["volumes"]
            return bool(volumes["healthy"] == volumes["total"])

        wait_until(is_healthy, "all volumes are healthy", timeout)

    def create_volume(self, name: str, size: int | str = "1G", *arguments: object) -> str:
        """Creates a volume and returns its NBD URI."""
        self.run("volume", "create", name, "--size", size, *arguments)
        return self.get_nbd_uri(name)

    def get_chain(self, volume: str) -> list[str]:
        """Returns the ids of the chain's servers, head first."""
        return [member["server"] for member in self.run_json("volume", "show", volume)["chain"]]

    def get_pinned_name(self, volume: str) -> str:
        return f"{volume}:{self.run_json('volume', 'show', volume)['id']}"

    def get_nbd_uri(self, volume: str, gateway: str = "gateway-1") -> str:
        return f"{self.get_node(gateway)['nbd_uri']}/{volume}"

    @contextlib.contextmanager
    def connect(self, volume: str, gateway: str = "gateway-1") -> Iterator[Any]:
        """Yields a libnbd handle, and disconnects cleanly unless the connection is lost."""
        handle = nbd.NBD()
        handle.connect_uri(self.get_nbd_uri(volume, gateway))
        yield handle
        with contextlib.suppress(nbd.Error):
            handle.shutdown()

    def check_stores(self) -> list[dict[str, Any]]:
        """Stops the cluster, asserts that every store is clean, and returns the fsck reports."""
        self.down()
        reports: list[dict[str, Any]] = self.run_json(
            "fsck", *(node["data_directory"] for node in self.ps("storage")))
        return reports

    def wait_for_log(self, node: str, text: str) -> str:
        """Returns the log of `node` once it contains `text`. A node writes it asynchronously."""
        path = self.directory / "logs" / f"{node}.log"
        wait_until(lambda: text in path.read_text(), f"{node} has logged {text!r}")
        return path.read_text()

    def read_logs(self, line_count: int = 25) -> str:
        """Returns the last `line_count` lines of every node's log."""
        return "\n".join(
            f"--- {path.name}\n"
            + "\n".join(path.read_text(errors="replace").splitlines()[-line_count:])
            for path in sorted(self.directory.glob("logs/*.log")))
