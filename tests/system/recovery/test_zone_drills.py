"""Drills on an existing zone: several recorders, an observer and the judge."""

import contextlib
import gzip
import json
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

import pytest

from cluster import CATENA, TIMEOUT_SECONDS, Cluster, wait_until
from test_drills import OUTAGE_CHECKS, SAFETY_CHECKS, get_report_options, list_failed_checks

pytestmark = pytest.mark.host_environment

SHARD_COUNT = 3
VOLUME_COUNT = 100
USAGE = 0.6
BASELINE_SECONDS = 8  # Covers the judge's warm-up and its margin before the fault.


class Zone:
    """A cluster with prepared volumes, and the files of its drills."""

    def __init__(self, cluster: Cluster, directory: Path) -> None:
        self.cluster = cluster
        self.directory = directory
        self.observer_log = directory / "observer.log"
        self.records = [directory / "zone.record",
                        *(directory / f"{shard}.record" for shard in range(SHARD_COUNT))]
        for shard in range(SHARD_COUNT):
            self.prepare_shard(shard)
            # Otherwise a server whose heartbeat is late looks empty, and gets the next shard.
            wait_until(self.is_prefill_reported, "every server has reported its used space")

    def is_prefill_reported(self) -> bool:
        status = self.cluster.get_status()
        block_count = int(USAGE * status["space"]["capacity_bytes"]) // (3 * VOLUME_COUNT * 4096)
        return status["space"]["used_bytes"] >= 3 * status["volumes"]["total"] * block_count * 4096

    def prepare_shard(self, shard: int) -> None:
        uri = self.cluster.get_node(f"gateway-{shard + 1}")["nbd_uri"]
        self.cluster.run("drill", "prepare", "--shard", shard, "--shards", SHARD_COUNT,
                         "--volumes", VOLUME_COUNT, "--usage", USAGE, "--uri", uri,
                         "--state", self.directory / f"{shard}.state")

    def get_record_arguments(self, shard: int) -> list[object]:
        return ["drill", "record", "--state", self.directory / f"{shard}.state",
                "--output", self.records[shard + 1], "--rate", 200]

    @contextlib.contextmanager
    def record_run(self, scenario: str, targets: list[str]) -> Iterator[None]:
        """Yields after the baseline. With targets, the run then lasts until the zone has healed."""
        options = [f"--targets={target}" for target in targets]
        commands = [["drill", "observe", scenario, "--output", self.records[0], "--until-healed"],
                    *map(self.get_record_arguments, range(SHARD_COUNT))]
        with open(self.observer_log, "w") as log:
            processes = [subprocess.Popen([CATENA, *map(str, command), *options], text=True,
                                          stdout=subprocess.PIPE if index else log,
                                          env=self.cluster.environment)
                         for index, command in enumerate(commands)]
        try:
            for recorder in processes[1:]:
                assert "load started\n" in (recorder.stdout or ())
            time.sleep(BASELINE_SECONDS)
            # The judge ends the baseline at the observer's last sample before the fault. The next
            # sample may have been requested earlier.
            sample_count = len(self.read_samples()) + 2
            wait_until(lambda: len(self.read_samples()) >= sample_count,
                       "the observer has a sample after the baseline")
            yield
            if targets:
                processes[0].wait(TIMEOUT_SECONDS)
        finally:
            for process in processes:
                process.send_signal(signal.SIGTERM)
            for process in processes:
                print(process.communicate(timeout=TIMEOUT_SECONDS)[0]
                      or self.observer_log.read_text())
        assert [process.returncode for process in processes] == [0] * len(processes)

    def read_samples(self) -> list[str]:
        return self.observer_log.read_text().splitlines()

    def judge_run(self, *arguments: object) -> Any:
        result = self.cluster.run("drill", "judge", *arguments, *get_report_options(self.directory),
                                  check=False)
        print(result.stdout, result.stderr)
        report = json.loads((self.directory / "report.json").read_text())
        assert (result.returncode == 0) == report["passed"]
        return report

    def write_fsck_report(self) -> Path:
        path = self.directory / "fsck.json.gz"
        path.write_bytes(gzip.compress(json.dumps(self.cluster.check_stores()).encode()))
        return path

    def kill_servers(self, servers: list[str]) -> None:
        self.cluster.kill(*servers)
        wait_until(lambda: f"(targets {len(servers)})" in self.observer_log.read_text(),
                   "the observer has seen that the servers are unreachable")
        time.sleep(2)


@pytest.fixture
def zone(make_cluster: Callable[..., Cluster], work_directory: Path) -> Zone:
    return Zone(make_cluster(servers=12, racks=4, gateways=SHARD_COUNT, capacity="8M",
                             settings={"recovery.rebalance": "false"}), work_directory)


def test_consecutive_runs_reuse_the_volumes(zone: Zone) -> None:
    with zone.record_run("steady", []):
        pass
    report = zone.judge_run(*zone.records)
    assert list_failed_checks(report, ("completed", "correctness", "settled")) == []
    assert 400 < report["latency"]["baseline"]["all"]["writes"]["per_second"] < 560
    assert report["not_checked"] == ["leaks"]
    assert not zone.judge_run(*zone.records[:-1])["checks"]["completed"]["passed"]

    servers = zone.cluster.run_json("server", "list")
    rack = servers[0]["rack"]
    targets = [server["id"] for server in servers if server["rack"] == rack]
    with zone.record_run("restart", [rack]):
        zone.kill_servers(targets)
        zone.cluster.start(*targets)
    picture = zone.directory / "timelines.svg"
    report = zone.judge_run(*zone.records, zone.write_fsck_report(), "--picture", picture)
    assert list_failed_checks(report, OUTAGE_CHECKS) == []
    for group in ("untouched", "touched"):
        assert report["latency"]["storm"][group]["writes"]["per_second"] > 0
    assert len(ElementTree.parse(picture).findall("{*}g")) == 5


def test_judges_a_loss_with_a_returning_server(zone: Zone) -> None:
    with zone.record_run("return", ["storage-1", "storage-2"]):
        zone.kill_servers(["storage-1", "storage-2"])
        zone.cluster.run("server", "remove", "storage-1")
        zone.cluster.start("storage-2")
    report = zone.judge_run(*zone.records, zone.write_fsck_report())
    assert list_failed_checks(report, SAFETY_CHECKS) == []
    assert "deadline" in report["checks"]


def test_recorder_detects_the_loss_of_an_earlier_runs_write(zone: Zone) -> None:
    with zone.cluster.connect("drill-0-7") as handle:
        old_block = handle.pread(4096, 0)
    zone.prepare_shard(0)
    zone.cluster.run(*zone.get_record_arguments(0), "--duration", "100ms", "--read-fraction", 1)
    with zone.cluster.connect("drill-0-7") as handle:
        handle.pwrite(old_block, 0)
    error = zone.cluster.run_failing(*zone.get_record_arguments(0), "--duration", "100ms",
                                     "--read-fraction", 1)
    assert "volume 'drill-0-7': the sector at offset 0 holds data of an earlier run" in error


def test_rejects_bad_input(cluster: Cluster, work_directory: Path) -> None:
    cluster.create_volume("tenant-data")
    path = work_directory / "file"
    prepare = ["prepare", "--volumes", 9, "--uri", cluster.get_node("gateway-1")["nbd_uri"],
               "--state", path]
    for arguments, cause in [
            (prepare, "found 'tenant-data'"),
            ([*prepare, "--shard", 1], "invalid --shard 1"),
            (["record", "--state", path, "--output", path], "cannot open"),
            (["observe", "A", "--output", path], "needs --targets"),
            (["observe", "A", "--output", path, "--victims", "storage-99"], "storage-99"),
            (["judge", cluster.cluster_file], "is not a file of a drill")]:
        assert cause in cluster.run_failing("drill", *arguments)
    assert cluster.get_status()["volumes"]["total"] == 1
