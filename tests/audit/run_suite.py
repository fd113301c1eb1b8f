#!/usr/bin/python3
"""Run every scenario, both upgrades and the planted wrong answers, in parallel clusters."""

import argparse
import concurrent.futures
import random
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

from run_audit import SCENARIO_WEIGHTS

# These take minutes, or need another zone, so each has a cluster of its own.
EXCLUSION_OPTIONS = ["--servers=10", "--capacity=512M", "--idle-volumes=2600", "--seconds=150"]
SEPARATE_SCENARIOS = {"pace_rejoins": [], "drain_slow_servers": [],
                      "cut_off_servers": EXCLUSION_OPTIONS,
                      "use_snapshots_during_exclusion": EXCLUSION_OPTIONS}
SHARED_CLUSTER_COUNT = 12
UPGRADED_SCENARIOS = ["use_snapshots_during_faults", "migrate_guests_during_faults",
                      "roll_back_server"]
# The scenario, the value of --plant, and a pattern that the output must match.
PLANTED_ANSWERS = [
    ("use_nvme_during_cluster_rollback", "", r"nvme\w+: read of .* stale version"),
    ("move_nvme_hosts_during_gateway_faults", "nvme delete", "a write succeeded after its fence"),
    ("use_snapshots_during_faults", "snapshot revert", "wrong sectors"),
    ("use_snapshots_during_faults", "snapshot delete", "the snapshots are"),
    ("use_clones_during_faults", "volume clone", r"lineage\d+: read of .* stale version"),
    ("rename_volumes_during_faults", "volume rename", "has another volume's block"),
    ("use_tokens_during_cluster_rollback", "", "the token is valid"),
    ("use_tokens_during_rebuild", "token revoke", "the token is revoked")]


class Job(NamedTuple):
    name: str
    scenarios: list[str]
    options: list[str] = []
    expected_failure: str | None = None


def list_jobs(options: argparse.Namespace) -> list[Job]:
    """Return the longest jobs first."""
    shared_scenarios = [scenario.__name__ for scenario, weight in SCENARIO_WEIGHTS.items()
                        if weight and scenario.__name__ not in SEPARATE_SCENARIOS]
    random.Random(options.seed).shuffle(shared_scenarios)
    return [
        *(Job(f"upgrade-{kind}", UPGRADED_SCENARIOS,
              [f"--upgrade-from={options.previous_binary}", f"--upgrade={kind}"])
          for kind in ("rolling", "crash")),
        *(Job(name, [name], arguments) for name, arguments in SEPARATE_SCENARIOS.items()),
        *(Job(f"shared-{index}", shared_scenarios[index::SHARED_CLUSTER_COUNT])
          for index in range(SHARED_CLUSTER_COUNT)),
        *(Job(f"planted-{index}", [scenario], [f"--plant={command}"] if command else [], pattern)
          for index, (scenario, command, pattern) in enumerate(PLANTED_ANSWERS))]


def run_job(job: Job, seed: int, options: argparse.Namespace, audit_options: list[str]) -> bool:
    directory, start_time = options.directory / job.name, time.monotonic()
    with (log_path := directory.with_suffix(".log")).open("w") as log:
        exit_status = subprocess.run(
            [sys.executable, Path(__file__).with_name("run_audit.py"), options.binary, directory,
             f"--seed={seed}", *audit_options, *job.options,
             *(f"--scenario={name}" for name in job.scenarios)], stdout=log, stderr=log).returncode
    output = log_path.read_text()
    has_passed = (exit_status == 1 and bool(re.search(job.expected_failure, output))
                  if job.expected_failure else exit_status == 0)
    if has_passed:
        shutil.rmtree(directory / "cluster")
    print("PASS" if has_passed else "FAIL", job.name, f"seed={seed}",
          f"{time.monotonic() - start_time:.0f} s,",
          ", ".join(re.findall(r"(?:crashed|linearizable) \((\d+ \w+)", output)), flush=True)
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__,
                                     epilog="Other options are passed to run_audit.py.")
    parser.add_argument("binary", type=Path)
    parser.add_argument("previous_binary", type=Path, help="of the previous release")
    parser.add_argument("directory", type=Path, help="a new directory for the logs and records")
    parser.add_argument("--jobs", type=int, default=10, help="clusters at a time")
    parser.add_argument("--seed", type=int, default=1, help="of the first cluster")
    options, audit_options = parser.parse_known_args()
    options.directory.mkdir(parents=True)
    with concurrent.futures.ThreadPoolExecutor(options.jobs) as executor:
        futures = [executor.submit(run_job, job, seed, options, audit_options)
                   for seed, job in enumerate(list_jobs(options), options.seed)]
    return int(not all(future.result() for future in futures))


if __name__ == "__main__":
    sys.exit(main())
