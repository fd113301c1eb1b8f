#!/usr/bin/python3
"""Check Catena's promises through its CLI and NBD only, under 60 s of injected faults.

Usage: check_promises.py BINARY CLUSTER_DIRECTORY (the directory must not exist)

1. An acknowledged write survives any single server loss. Checked with SIGKILL and one wipe.
2. A read returns the latest acknowledged write. Checked per sector, with concurrent readers.
3. In a fault I/O may stall but is never wrong. Checked: no NBD error and no invalid sector.
4. Recovery never exceeds its bandwidth budget or takes free space below 5%, and the config
   service answers within 2 s. Checked from `status`: zone bandwidth (with BURST_SECONDS of
   tolerance), cluster-wide free space and latency. Per-server limits are not checked, and the
   cluster is under half full, so the space limit is not under pressure.
5. After healing every volume has three copies within a stated time and no space leaks. Checked
   against HEAL_TIMEOUT_SECONDS (not `heal_deadline`), `used_bytes` and `fsck`.

README.md also promises:
- Every volume has a chain of three servers, and guests attach over NBD. Checked, without a VM.
- A write is acknowledged only when durable on all three. Not checked for power loss.
- A partition or a mass restart causes no copy storm. Not checked.
- The make targets work on Debian 12. Not checked.
"""

import bisect
import collections
import itertools
import json
import os
import random
import shutil
import signal
import struct
import subprocess
import sys
import threading
import time
from typing import Any, Callable, NamedTuple

import nbd

SECTOR_BYTES = 512
BLOCK_SECTORS = 8
VOLUME_SECTORS = 16384
HOT_SECTORS = 256
VOLUME_COUNT = 6
ZONE_BANDWIDTH = 4 << 20
BURST_SECONDS = 2
FAULT_SECONDS = 60
HEAL_TIMEOUT_SECONDS = 60
INVALID_VERSION = -1


class Operation(NamedTuple):
    """One completed request. `versions` has one entry per sector; version 0 is all zeroes."""

    is_write: bool
    volume: int
    first_sector: int
    versions: list[int]
    start_time: float
    end_time: float


def encode_sector(volume: int, sector: int, version: int) -> bytes:
    if version == 0:
        return bytes(SECTOR_BYTES)
    return struct.pack("<QII", version, volume, sector) * (SECTOR_BYTES // 16)


def decode_sector(volume: int, sector: int, payload: bytes) -> int:
    version = int.from_bytes(payload[:8], "little")
    return version if payload == encode_sector(volume, sector, version) else INVALID_VERSION


def find_violations(history: list[Operation]) -> list[str]:
    """Check each sector of `history` as an atomic register with one writer."""
    writes = collections.defaultdict(list)
    ordered = sorted(history, key=lambda operation: operation.start_time)
    for write in (operation for operation in ordered if operation.is_write):
        for sector, version in enumerate(write.versions, write.first_sector):
            writes[write.volume, sector].append((write.end_time, write.start_time, version))
    violations = []
    last_reads: dict[tuple[int, int], tuple[float, int]] = {}
    for read in (operation for operation in ordered if not operation.is_write):
        for sector, version in enumerate(read.versions, read.first_sector):
            key = (read.volume, sector)
            entries = writes[key]
            index = bisect.bisect_left(entries, (read.start_time,)) - 1
            last_end_time, last_index = last_reads.get(key, (0.0, 0))
            if last_end_time < read.start_time:
                index = max(index, last_index)
            while index < len(entries) and entries[index][1] <= read.end_time:
                if entries[index][2] == version:
                    last_reads[key] = (read.end_time, index)
                    break
                index += 1
            else:
                violations.append(f"volume {read.volume} sector {sector}: read version {version}")
    return violations


class Audit:
    def __init__(self, binary: str, directory: str) -> None:
        self.binary = binary
        self.directory = directory
        self.history: list[Operation] = []
        self.samples: list[tuple[float, float, Any]] = []
        self.failures: list[str] = []
        self.fault_counts: collections.Counter[str] = collections.Counter()
        self.stop_clients = threading.Event()
        self.stop_monitor = threading.Event()

    def run_cli(self, *arguments: str) -> str:
        environment = dict(os.environ, CATENA_CLUSTER=f"{self.directory}/cluster.toml")
        result = subprocess.run([self.binary, *arguments], env=environment, text=True,
                                capture_output=True, timeout=60)
        if result.returncode:
            raise RuntimeError(f"{arguments} exited {result.returncode}: {result.stderr}")
        return result.stdout

    def run_dev(self, command: str, *arguments: str) -> str:
        return self.run_cli("dev", command, "--dir", self.directory, *arguments)

    def get_json(self, *arguments: str) -> Any:
        return json.loads(self.run_cli(*arguments, "--json"))

    def list_nodes(self, role: str) -> list[Any]:
        return [node for node in json.loads(self.run_dev("ps", "--json")) if node["role"] == role]

    def check_result(self, passed: bool, description: str) -> None:
        print("PASS" if passed else "FAIL", description, flush=True)
        if not passed:
            self.failures.append(description)

    def start_thread(self, function: Callable[..., None], *arguments: Any) -> threading.Thread:
        def run_function() -> None:
            try:
                function(*arguments)
            except Exception as error:
                self.check_result(False, f"{function.__name__}: {error!r}")
        thread = threading.Thread(target=run_function, daemon=True)
        thread.start()
        return thread

    def connect_volume(self, volume: int) -> Any:
        handle = nbd.NBD()
        handle.connect_uri(f"{self.list_nodes('gateway')[0]['nbd_uri']}/v{volume}")
        return handle

    def write_sectors(self, handle: Any, volume: int, first: int, count: int, version: int) -> None:
        payload = b"".join(encode_sector(volume, first + i, version) for i in range(count))
        start_time = time.monotonic()
        if version:
            handle.pwrite(payload, first * SECTOR_BYTES)
        else:
            handle.trim(len(payload), first * SECTOR_BYTES)
        self.history.append(
            Operation(True, volume, first, [version] * count, start_time, time.monotonic()))

    def read_sectors(self, handle: Any, volume: int, first: int, count: int) -> list[int]:
        start_time = time.monotonic()
        payload = bytes(handle.pread(count * SECTOR_BYTES, first * SECTOR_BYTES))
        end_time = time.monotonic()
        versions = [
            decode_sector(volume, first + i, payload[i * SECTOR_BYTES:(i + 1) * SECTOR_BYTES])
            for i in range(count)]
        self.history.append(Operation(False, volume, first, versions, start_time, end_time))
        return versions

    def run_client(self, handle: Any, volume: int, is_writer: bool) -> None:
        generator = random.Random(2 * volume + is_writer)
        for version in itertools.count(2):
            if self.stop_clients.wait(0.005):
                return
            count = generator.randint(1, 16)
            first = generator.randrange(generator.choice([HOT_SECTORS, VOLUME_SECTORS]) - count)
            if not is_writer:
                self.read_sectors(handle, volume, first, count)
            elif generator.random() < 0.1:
                self.write_sectors(handle, volume, first - first % BLOCK_SECTORS, BLOCK_SECTORS, 0)
            else:
                self.write_sectors(handle, volume, first, count, version)

    def monitor_status(self) -> None:
        while not self.stop_monitor.wait(0.2):
            start_time = time.monotonic()
            status = self.get_json("status")
            self.samples.append((start_time, time.monotonic(), status))

    def wait_until(self, predicate: Callable[[Any], object], description: str) -> None:
        """Require `predicate` of the status for 2 s, which excludes a stale status."""
        start_time = last_false_time = time.monotonic()
        while time.monotonic() - last_false_time < 2:
            status = self.get_json("status")
            if not predicate(status):
                last_false_time = time.monotonic()
            if last_false_time - start_time > HEAL_TIMEOUT_SECONDS:
                self.check_result(False, f"timeout waiting for {description}: {status}")
                return
            time.sleep(0.2)
        self.check_result(True, f"{description} after {last_false_time - start_time:.1f} s")

    def wait_for_healing(self, phase: str) -> None:
        self.wait_until(lambda status: status["volumes"]["healthy"] == VOLUME_COUNT,
                        f"healthy {phase}")

    def inject_fault(self, fault: str, node: Any) -> None:
        self.fault_counts[f"{fault} {node['role']}"] += 1
        os.kill(node["pid"], signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
        try:
            time.sleep(3)
        finally:
            if fault == "pause":
                os.kill(node["pid"], signal.SIGCONT)
        if fault == "wipe":
            shutil.rmtree(node["data_directory"])
            os.mkdir(node["data_directory"], 0o700)
        if fault != "pause":
            self.run_dev("start", node["id"])
        time.sleep(1)

    def inject_faults(self) -> None:
        deadline = time.monotonic() + FAULT_SECONDS
        schedule = ["kill", "pause", "wipe", "config", "kill", "config", "pause", "config"]
        for index, fault in enumerate(itertools.chain(schedule, itertools.cycle(schedule[:2]))):
            if index >= len(schedule) and time.monotonic() > deadline:
                return
            if fault == "config":
                self.inject_fault("kill", self.list_nodes("config")[index % 3])
                continue
            if fault == "wipe":
                self.wait_for_healing("before the wipe")
            chain = self.get_json("volume", "show", f"v{index % VOLUME_COUNT}")["chain"]
            nodes = {node["id"]: node for node in self.list_nodes("storage")}
            self.inject_fault(fault, nodes[chain[index % len(chain)]["server"]])
            if fault == "wipe":
                self.wait_for_healing("after the wipe")

    def check_samples(self) -> None:
        latency = max(end - start for start, end, _ in self.samples)
        self.check_result(latency <= 2, f"{len(self.samples)} statuses, slowest {latency:.2f} s")
        spaces = [status["space"] for _, _, status in self.samples]
        free = min(1 - space["used_bytes"] / space["capacity_bytes"]
                   for space in spaces if space["capacity_bytes"])
        self.check_result(free >= 0.05, f"minimum free space {free:.1%}")
        copies = [(start, end, status["recovery"]["copied_bytes"])
                  for start, end, status in self.samples]
        # A new leader may report a lower counter until the servers have reported to it.
        copied_bytes: list[int] = [copy[2] for copy in copies]
        peaks: list[int] = list(itertools.accumulate(copied_bytes, max))
        excess = max((peaks[j] - peaks[i]) / ZONE_BANDWIDTH - (copies[j][1] - copies[i][0])
                     for i, j in itertools.combinations(range(len(copies)), 2))
        self.check_result(peaks[-1] > 0 and excess <= BURST_SECONDS,
                          f"copied_bytes {peaks[-1]}, largest burst {excess:.2f} s of budget")

    def check_history(self) -> None:
        violations = find_violations(self.history)
        write_count = sum(operation.is_write for operation in self.history)
        stall = max(operation.end_time - operation.start_time for operation in self.history)
        self.check_result(not violations, (
            f"{write_count} writes and trims, {len(self.history) - write_count} reads, longest "
            f"stall {stall:.1f} s, {len(violations)} violations {violations[:5]}"))
        final_read = self.history[-1]
        history = [entry for entry in self.history[:-1] if entry.volume == final_read.volume]
        baseline_count = len(find_violations(history + [final_read]))
        index = next(i for i, version in enumerate(final_read.versions) if version > 1)
        for name, version in [("stale", 1), ("corrupt", INVALID_VERSION)]:
            versions = list(final_read.versions)
            versions[index] = version
            tampered = history + [final_read._replace(versions=versions)]
            self.check_result(len(find_violations(tampered)) > baseline_count,
                              f"history tampered with a {name} sector is rejected")

    def run_workload(self) -> None:
        self.run_cli("volume", "create", "v", "--size", str(VOLUME_SECTORS * SECTOR_BYTES),
                     "--count", str(VOLUME_COUNT))
        handles = [self.connect_volume(volume) for volume in range(VOLUME_COUNT)]
        for volume, handle in enumerate(handles):
            self.write_sectors(handle, volume, 0, VOLUME_SECTORS, 1)
        monitor = self.start_thread(self.monitor_status)
        clients = [self.start_thread(self.run_client, self.connect_volume(volume), volume, writer)
                   for volume in range(VOLUME_COUNT) for writer in (True, False)]
        self.inject_faults()
        print("faults:", dict(self.fault_counts))
        self.wait_for_healing("after the faults")
        self.stop_clients.set()
        for client in clients:
            client.join(HEAL_TIMEOUT_SECONDS)
            if client.is_alive():
                raise RuntimeError(f"a request is pending after {HEAL_TIMEOUT_SECONDS} s")
        expected_bytes = 0
        for volume, handle in enumerate(handles):
            versions = self.read_sectors(handle, volume, 0, VOLUME_SECTORS)
            blocks = {sector // BLOCK_SECTORS for sector, value in enumerate(versions) if value}
            expected_bytes += 3 * len(blocks) * BLOCK_SECTORS * SECTOR_BYTES
            chain = self.get_json("volume", "show", f"v{volume}")["chain"]
            states = [member["state"] for member in chain]
            self.check_result(states == ["full"] * 3, f"v{volume} chain states {states}")
        self.wait_until(lambda status: status["space"]["used_bytes"] == expected_bytes
                        and status["space"]["reserved_bytes"] == 0,
                        f"used_bytes {expected_bytes} and reserved_bytes 0")
        self.stop_monitor.set()
        monitor.join()

    def run_checks(self) -> None:
        try:
            self.run_dev("up", "--capacity", "64M",
                         "--set", f"recovery.zone_bandwidth={ZONE_BANDWIDTH}")
            self.run_workload()
        finally:
            self.stop_clients.set()
            self.stop_monitor.set()
            self.run_dev("down")
        self.check_samples()
        self.check_history()
        directories = [node["data_directory"] for node in self.list_nodes("storage")]
        print(self.run_cli("fsck", *directories))
        self.check_result(True, f"fsck of {len(directories)} stores")


def main() -> int:
    if len(sys.argv) != 3 or os.path.exists(sys.argv[2]):
        sys.exit(__doc__)
    audit = Audit(os.path.abspath(sys.argv[1]), os.path.abspath(sys.argv[2]))
    audit.run_checks()
    print(f"{len(audit.failures)} failures")
    return 1 if audit.failures else 0


if __name__ == "__main__":
    sys.exit(main())
