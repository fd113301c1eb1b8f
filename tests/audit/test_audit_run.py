"""Short runs of the whole audit on real processes."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.host_environment

AUDIT_DIRECTORY = Path(__file__).parent
BINARY = os.environ.get("CATENA_BINARY", AUDIT_DIRECTORY.parent.parent / "build" / "catena")


def run_audit(directory, scenarios):
    result = subprocess.run(
        [sys.executable, AUDIT_DIRECTORY / "run_audit.py", BINARY, directory, "--skip-timing",
         "--servers=6", "--capacity=32M", "--volumes=6", "--volume-size=2M", "--rate=600",
         "--lone-member-seconds=5", *(f"--scenario={name}" for name in scenarios)],
        text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    for path in (directory / "cluster").glob("snapshot-*"):
        shutil.rmtree(path)
    shutil.rmtree(directory / "cluster" / "data", ignore_errors=True)
    return result


@pytest.mark.parametrize("scenarios", [
    ["overlap_faults", "isolate_tail_with_reader", "fence_gateway", "kill_cluster"],
    ["wipe_survivor", "run_lone_old_disk", "run_lone_empty_disk"],
    ["fail_members_after_write", "fail_members_after_uncommitted_change"],
    ["migrate_guests_during_gateway_faults", "lose_blocks", "confirm_old_disk"],
], ids=["transient", "disks", "moves", "attachments"])
def test_cluster_keeps_its_promises(tmp_path, scenarios):
    result = run_audit(tmp_path / "audit", scenarios)
    assert result.returncode == 0, result.stdout
    assert "PASS 1, 2: every read is linearizable" in result.stdout


def test_audit_fails_if_every_disk_loses_writes(tmp_path):
    result = run_audit(tmp_path / "audit", ["roll_back_cluster"])
    assert result.returncode == 1, result.stdout
    assert "FAIL 1, 2: every read is linearizable" in result.stdout
    assert "stale version" in result.stdout
