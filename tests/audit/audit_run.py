"""The state that the faults of one local run share, and its event log."""

import argparse
import concurrent.futures
import contextlib
import json
import random
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import Any, Callable, Iterator, Sequence

from local_cluster import LocalCluster
from operator_client import OperatorClient, wait_until
from record import Event, append_line, get_time
from recorder import VolumeClients

HEAL_TIMEOUT_SECONDS = 300
# The status lags a fault by up to the failure timeout, so one healthy reply proves nothing.
STABLE_SECONDS = 1.5


class AuditRun:
    def __init__(self, cluster: LocalCluster, record_directory: Path, volumes: list[str],
                 recorder: "subprocess.Popen[bytes]", options: argparse.Namespace) -> None:
        self.cluster = cluster
        self.record_directory = record_directory
        self.volumes = volumes
        self.recorder = recorder
        self.random = random.Random(options.seed)
        self.outage_seconds: float = options.outage_seconds
        self.lone_member_seconds: float = options.lone_member_seconds
        self.writer_gateway, self.reader_gateway = cluster.list_nodes("gateway")
        # The clients of the recorded volumes that are idle outside their own scenarios.
        self.idle_clients: dict[str, VolumeClients] = {}
        # Held while the run waits for healing, which a stream of commands would postpone forever.
        self.heal_lock = threading.Lock()

    @contextlib.contextmanager
    def record_event(self, name: str, **details: Any) -> Iterator[dict[str, Any]]:
        start_time = get_time()
        print(f"{start_time:.3f} {name} {details}", flush=True)
        try:
            yield details
        finally:
            append_line(self.record_directory / "events.jsonl",
                        Event(name, start_time, get_time(), details))

    def record_failure(self, message: str) -> None:
        with self.record_event("failure", message=message):
            pass

    def repeat_command(self, *arguments: Any, repetition_error: str | None = None,
                       operator: OperatorClient | None = None) -> str:
        """Repeat a command until it succeeds. One that has failed may have taken effect."""
        results: list[subprocess.CompletedProcess[str]] = []

        def try_command() -> bool:
            results.append(result := (operator or self.cluster).run_once(*arguments))
            return not result.returncode or bool(len(results) > 1 and repetition_error
                                                 and repetition_error in result.stderr)

        with self.record_event("command", arguments=list(map(str, arguments))) as details:
            try:
                wait_until(try_command, HEAL_TIMEOUT_SECONDS, f"success of {arguments}")
            finally:
                details["errors"] = sorted({result.stderr for result in results
                                            if result.returncode})
        if repetition_error and repetition_error in results[0].stderr:
            self.record_failure(f"{arguments} failed on its own effect: {results[0].stderr}")
        return results[-1].stdout

    def create_tenant(self, name: str) -> int:
        """Create the tenant unless it exists, and return its id."""
        def find_ids() -> list[int]:
            return [tenant["id"] for tenant in json.loads(
                self.repeat_command("tenant", "list", "--json")) if tenant["name"] == name]

        if not find_ids():
            self.repeat_command("tenant", "create", name, repetition_error="already exists")
        return find_ids()[0]

    def run_beside_scenarios(self, workloads: Sequence[Callable[[threading.Event], None]],
                             scenarios: Sequence[Callable[["AuditRun"], None]]) -> None:
        """Run each workload in a thread. Its event is set after the last scenario."""
        stop_event = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(len(workloads)) as executor:
            futures = [executor.submit(workload, stop_event) for workload in workloads]
            try:
                for scenario in scenarios:
                    self.sleep_randomly(1, 3)
                    scenario(self)
                self.sleep_randomly(2, 4)
            finally:
                stop_event.set()
            for future in futures:
                future.result()

    def verify_drained_servers(self, expected_servers: list[str]) -> None:
        if (servers := self.cluster.list_drained_servers()) != expected_servers:
            self.record_failure(f"the drained servers are {servers}, expected {expected_servers}")

    def sleep_randomly(self, minimum_seconds: float, maximum_seconds: float) -> None:
        time.sleep(self.random.uniform(minimum_seconds, maximum_seconds))

    def choose_nodes(self, count: int, *roles: str) -> list[str]:
        return self.random.sample(self.cluster.list_nodes(*roles), count)

    def choose_chain(self) -> list[str]:
        """Return the members of a random volume, in random order."""
        chain = self.cluster.get_chains()[self.random.choice(self.volumes)]
        return self.random.sample(chain, len(chain))

    def have_clients_progressed(self, since_time: float) -> bool:
        path = self.record_directory / "progress.json"
        return path.exists() and bool(json.loads(path.read_text()) > since_time)

    def wait_for_clients(self) -> None:
        start_time = get_time()
        wait_until(lambda: self.have_clients_progressed(start_time), HEAL_TIMEOUT_SECONDS,
                   "a successful request of every client")

    @contextlib.contextmanager
    def pause_clients(self) -> Iterator[None]:
        with self.record_event("paused clients"):
            self.recorder.send_signal(signal.SIGSTOP)
            try:
                # The gateways complete the clients' pending writes.
                time.sleep(1)
                yield
            finally:
                self.recorder.send_signal(signal.SIGCONT)

    def restart_crashed_nodes(self) -> None:
        if crashed_nodes := self.cluster.list_crashed_nodes():
            self.record_failure(f"{crashed_nodes} exited without a signal")
            self.cluster.run_dev("start", *crashed_nodes)

    def wait_until_commands_are_allowed(self) -> None:
        with self.heal_lock:
            pass

    def wait_for_healing(self) -> None:
        with self.heal_lock, self.record_event("heal") as details:
            details["healed_time"] = get_time()

            def is_stable() -> bool:
                if not self.cluster.is_healed():
                    self.restart_crashed_nodes()
                    details["healed_time"] = get_time()
                return bool(get_time() - details["healed_time"] > STABLE_SECONDS)

            self.restart_crashed_nodes()
            wait_until(is_stable, HEAL_TIMEOUT_SECONDS, "three copies of every volume")
            self.wait_for_clients()
