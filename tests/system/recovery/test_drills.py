"""Small versions of the recovery drills. They assert only what does not depend on speed."""

import json
import re
import signal
import subprocess
from pathlib import Path
from typing import Any

import pytest

from cluster import CATENA, get_error_line, run_program, wait_until
from dashboard_browser import open_page

pytestmark = pytest.mark.host_environment

LOAD_OPTIONS = ("--rate", "500", "--baseline", "1s", "--tail", "1s", "--heal-timeout", "2m")
CLUSTER_OPTIONS = ("--servers", "20", "--capacity", "16M", "--volumes", "400")
SAFETY_CHECKS = ("completed", "correctness", "free_space", "settled", "leaks")
# A local drill measures the budget exactly, from captured packets.
LOCAL_CHECKS = ("budget", "deadline")
OUTAGE_CHECKS = (*SAFETY_CHECKS, "new_copies", "copied_bytes")


def get_report_options(directory: Path) -> list[str]:
    return ["--report", str(directory / "report.html"),
            "--json-report", str(directory / "report.json")]


def run_drill(directory: Path, *arguments: str) -> Any:
    """Runs a local drill and returns its JSON report."""
    result = run_program(CATENA, "drill", *arguments, *CLUSTER_OPTIONS, *LOAD_OPTIONS,
                         "--dir", directory / "cluster", *get_report_options(directory),
                         check=False, timeout=600)
    print(result.stdout, result.stderr)
    report = json.loads((directory / "report.json").read_text())
    assert (result.returncode == 0) == report["passed"]
    assert not (directory / "cluster").exists()
    return report


def list_failed_checks(report: Any, keys: tuple[str, ...]) -> list[Any]:
    return [report["checks"][key] for key in keys if not report["checks"][key]["passed"]]


@pytest.mark.parametrize("scenario, fault, keys", [
    ("partition", "5s", OUTAGE_CHECKS),
    ("rack-partition", "5s", OUTAGE_CHECKS),
    ("leader-partition", "8s", OUTAGE_CHECKS),
    ("restart", "3s", OUTAGE_CHECKS),
    ("return", "500ms", SAFETY_CHECKS),
    ("loss", "200ms", SAFETY_CHECKS),
    ("flapping", "7s", SAFETY_CHECKS),
], ids=lambda value: value if isinstance(value, str) else "")
def test_scenario_keeps_its_promises(work_directory: Path, scenario: str, fault: str,
                                     keys: tuple[str, ...]) -> None:
    report = run_drill(work_directory, scenario, "--fault", fault)
    assert list_failed_checks(report, (*keys, *LOCAL_CHECKS)) == []
    assert 0 < report["peak_zone_budget_fraction"] <= 1
    assert (work_directory / "report.html").read_text().count("<svg") == 5


@pytest.mark.parametrize("scenario", ["partition", "site-restart"])
def test_snapshots_and_clones_survive(work_directory: Path, scenario: str) -> None:
    report = run_drill(work_directory, scenario, "--fault", "3s", "--usage", "0.4",
                       "--snapshot-volumes", "3")
    assert list_failed_checks(report, SAFETY_CHECKS) == []
    assert re.search(r"and \d+ snapshots with a clone", report["checks"]["correctness"]["measured"])
    assert ("skip" in report["checks"]) == (scenario == "site-restart")


def test_slow_server_faults_lose_nothing(work_directory: Path) -> None:
    faults = ("crash", "long-pauses", "delay", "large-packets")
    report = run_drill(work_directory, "slow-server", "--fault", "4s", "--faults", ",".join(faults))
    assert list_failed_checks(report, (*SAFETY_CHECKS, "budget")) == []
    assert all(report["checks"][fault]["passed"] is not None for fault in faults)
    assert report["checks"]["hang"]["passed"] is None
    onset = next(event for event in report["events"] if event["description"].startswith("delay"))
    second = int(onset["seconds"])
    assert max(entry["max_ms"] for entry in report["timeline"][second:second + 2]) >= 50


def test_reflex_policy_fails_the_drill(work_directory: Path) -> None:
    report = run_drill(work_directory, "partition", "--fault", "8s", "--usage", "0.4",
                       "--set", "recovery.reflex=true")
    assert not report["checks"]["new_copies"]["passed"]
    assert not report["checks"]["copied_bytes"]["passed"]
    assert report["checks"]["correctness"]["passed"]
    with open_page((work_directory / "report.html").as_uri()) as browser:
        text = browser.find_element("tag name", "body").text
    assert text.startswith("FAILED")
    assert report["checks"]["new_copies"]["promise"] in text.split("Drill: partition")[0]


def test_rejects_bad_input(work_directory: Path) -> None:
    for arguments, cause in [(["storm"], "storm"),
                             (["slow-server", "--faults", "fire"], "fire"),
                             (["slow-server", "--faults", "slow-disk"], "on one machine"),
                             (["A", "--dir", str(work_directory)], "must not exist"),
                             (["A", "--set", "recovery.zone_bandwidth=fast"], "fast")]:
        result = run_program(CATENA, "drill", *arguments, *get_report_options(work_directory),
                             *CLUSTER_OPTIONS, check=False)
        assert cause in get_error_line(result)
    assert work_directory.exists()


def test_interrupted_drill_removes_its_cluster(work_directory: Path) -> None:
    directory = work_directory / "cluster"
    with subprocess.Popen([CATENA, "drill", "steady", *CLUSTER_OPTIONS, "--fault", "10m",
                           "--dir", directory, *get_report_options(work_directory)]) as drill:
        wait_until(lambda: list(directory.glob("data/gateway-*/nbd.sock")), "a gateway runs")
        drill.send_signal(signal.SIGINT)
    assert drill.returncode == 1
    assert not directory.exists()


def test_drill_removes_its_cluster_when_its_output_is_closed(work_directory: Path) -> None:
    directory = work_directory / "cluster"
    with subprocess.Popen([CATENA, "drill", "steady", *CLUSTER_OPTIONS, "--fault", "10m",
                           "--dir", directory, *get_report_options(work_directory)],
                          stdout=subprocess.PIPE) as drill:
        assert drill.stdout is not None and drill.stdout.readline()
    assert drill.returncode == 1
    assert not directory.exists()
