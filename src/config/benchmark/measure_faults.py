#!/usr/bin/python3
"""Times `catena status` on a local cluster through faults of the config service.

Slowing etcd's syncs needs strace, and the permission to trace the cluster's processes.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from dataclasses import dataclass
from typing import Any

STATUS_INTERVAL_SECONDS = 0.2
SYNC_DELAY_MICROSECONDS = 1_300_000
ETCD_MEMBERS = ["etcd-1", "etcd-2", "etcd-3"]


@dataclass
class Sample:
    start_seconds: float  # Since the fault began, as is the end.
    end_seconds: float
    exit_status: int
    term: int


class LocalCluster:
    def __init__(self, binary: str, client: str, directory: str) -> None:
        self.binary = binary
        self.client = client
        self.directory = directory

    def run_dev_command(self, *arguments: str) -> str:
        return subprocess.check_output([self.binary, "dev", *arguments, "--dir", self.directory],
                                       text=True)

    def run_status(self, *arguments: str) -> tuple[int, Any]:
        result = subprocess.run([self.client, "status", "--json", *arguments, "--cluster",
                                 f"{self.directory}/cluster.toml"], capture_output=True)
        return result.returncode, json.loads(result.stdout or "{}").get("config", {})

    def get_process_ids(self, node_ids: list[str]) -> list[int]:
        nodes = json.loads(self.run_dev_command("ps", "--json"))
        return [node["pid"] for node in nodes if node["id"] in node_ids]


@contextmanager
def pause_processes(process_ids: list[int]) -> Iterator[None]:
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    yield
    for process_id in process_ids:
        os.kill(process_id, signal.SIGCONT)


@contextmanager
def delay_syncs(process_ids: list[int]) -> Iterator[None]:
    with subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, "-e", "trace=fdatasync", "-e",
                           f"inject=fdatasync:delay_exit={SYNC_DELAY_MICROSECONDS}",
                           *(f"--attach={process_id}" for process_id in process_ids)]) as tracer:
        yield
        tracer.terminate()


def measure_fault(cluster: LocalCluster, name: str, fault: AbstractContextManager[None],
                  seconds: float) -> None:
    def take_sample(due_seconds: float) -> Sample:
        exit_status, config = cluster.run_status()
        return Sample(due_seconds, time.monotonic() - start_time, exit_status,
                      config.get("term", 0))

    term = cluster.run_status()[1]["term"]
    futures = []
    with ThreadPoolExecutor(max_workers=256) as executor, fault:
        start_time = time.monotonic()
        for index in range(int(seconds / STATUS_INTERVAL_SECONDS)):
            due_seconds = index * STATUS_INTERVAL_SECONDS
            time.sleep(max(0, start_time + due_seconds - time.monotonic()))
            futures.append(executor.submit(take_sample, due_seconds))
    samples = [future.result() for future in futures]
    exit_statuses = [sample.exit_status for sample in samples]
    failover_seconds = min((sample.end_seconds for sample in samples if sample.term > term),
                           default=float("nan"))
    print(f"{name:<28}{max(sample.end_seconds - sample.start_seconds for sample in samples):>10.2f}"
          f"{exit_statuses.count(0):>9}{exit_statuses.count(3):>7}{exit_statuses.count(1):>8}"
          f"{cluster.run_status('--wait')[1]['term'] - term:>11}{failover_seconds:>14.2f}",
          flush=True)


def measure_faults(cluster: LocalCluster) -> None:
    def pause_host(is_leader: bool) -> AbstractContextManager[None]:
        leader = cluster.run_status("--wait")[1]["leader"]
        replica = leader if is_leader else "config-2" if leader == "config-1" else "config-1"
        return pause_processes(
            cluster.get_process_ids([replica, replica.replace("config", "etcd")]))

    members = cluster.get_process_ids(ETCD_MEMBERS)
    print("fault                        longest s  current  stale  failed  elections  new leader s")
    for _ in range(3):
        measure_fault(cluster, "leader's host paused", pause_host(True), 4)
    measure_fault(cluster, "follower's host paused", pause_host(False), 4)
    measure_fault(cluster, "etcd paused for 6 s", pause_processes(members), 6)
    measure_fault(cluster, "syncs of 1.3 s for 20 s", delay_syncs(members), 20)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the catena program")
    parser.add_argument("--client", help="another catena program for `status`")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = LocalCluster(arguments.binary, arguments.client or arguments.binary, directory)
        cluster.run_dev_command("up", "--servers", "4", "--capacity", "64M")
        try:
            measure_faults(cluster)
        finally:
            cluster.run_dev_command("stop", "--force")


if __name__ == "__main__":
    main()
