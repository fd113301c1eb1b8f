"""Runs the script of docs/backup.md as cron does."""
import os
import re
from pathlib import Path

import pytest

from cluster import MIB, run_program

DOCUMENT = Path(__file__).parents[3] / "docs" / "backup.md"
# The program fails, or kills the script, in the command that the variables name.
CATENA_WRAPPER = """#!/bin/sh
case "$1 $2" in
  "$FAILING_COMMAND") exit 1 ;;
  "$KILLING_COMMAND") [ $2 != export ] || mkdir "$4.partial-abcdef"; kill -KILL $PPID; exit 1 ;;
esac
exec {binary} "$@" --cluster {cluster_file}
"""
DATE_WRAPPER = '#!/bin/sh\nexec /bin/date -d "$BACKUP_DATE 02:00" "$@"\n'


class NightlyBackup:
    def __init__(self, cluster, directory):
        self.cluster = cluster
        self.programs, self.output = directory / "bin", directory / "my backups"
        self.contents = {}  # By the name of the image.
        self.programs.mkdir()
        for name, text in {
                "backup-volume": re.search(r"```sh\n(#!/bin/sh\n.*?)```", DOCUMENT.read_text(),
                                           re.DOTALL)[1],
                "catena": CATENA_WRAPPER.format(binary=cluster.binary,
                                                cluster_file=cluster.directory / "cluster.toml"),
                "date": DATE_WRAPPER}.items():
            (self.programs / name).write_text(text)
            (self.programs / name).chmod(0o755)

    def run_night(self, date, **variables):
        """Changes the volume, and returns the script's result. Every image must then restore."""
        with self.cluster.connect("vm1") as guest:
            guest.pwrite(os.urandom(MIB // 4), len(self.contents) * MIB // 4)
            self.contents[f"backup-{date.replace('-', '')}-020000"] = guest.pread(4 * MIB, 0)
        result = run_program(
            self.programs / "backup-volume", "vm1", self.output, check=False,
            env={"PATH": f"{self.programs}:/usr/bin:/bin", "BACKUP_DATE": date, **variables})
        for image in self.list_images():
            restored = self.programs / "restored"
            run_program("qemu-img", "convert", "-f", "qcow2", image, restored)
            assert restored.read_bytes() == self.contents[image.stem], f"{image=}"
        return result

    def run_successful_night(self, date):
        """Returns whether the image is an increment."""
        result = self.run_night(date)
        assert result.returncode == 0, result.stderr
        image = self.list_images()[-1]
        assert image.stem == list(self.contents)[-1]
        assert self.list_snapshots() == ["backup-by-hand", image.stem]
        assert not list(self.output.rglob("*.partial-*"))
        return "backing file:" in run_program("qemu-img", "info", image).stdout

    def list_images(self):
        return sorted(self.output.rglob("*.qcow2"))

    def list_snapshots(self):
        return [entry["name"] for entry in self.cluster.run_json("snapshot", "list", "vm1")]


@pytest.fixture
def backup(cluster, work_directory):
    cluster.run("tenant", "create", "acme")
    cluster.create_volume("vm1", "4M", "--tenant", "acme")
    cluster.run("snapshot", "create", "vm1@backup-by-hand")
    backup = NightlyBackup(cluster, work_directory)
    assert not backup.run_successful_night("2030-01-20")
    return backup


def test_each_month_has_a_full_image_and_increments(backup):
    assert all(backup.run_successful_night(f"2030-01-{day}") for day in range(21, 29))
    assert not backup.run_successful_night("2030-02-01")
    assert backup.run_successful_night("2030-02-02")
    assert len(backup.list_images()) == 11


def test_chain_continues_after_a_failure_of_each_step(backup):
    days = iter(range(21, 32))
    for variable, command in [("FAILING_COMMAND", "snapshot list"),
                              ("FAILING_COMMAND", "snapshot create"),
                              ("FAILING_COMMAND", "snapshot export"),
                              ("KILLING_COMMAND", "snapshot export"),
                              ("FAILING_COMMAND", "snapshot delete")]:
        assert backup.run_night(f"2030-01-{next(days)}", **{variable: command}).returncode != 0
        assert backup.run_successful_night(f"2030-01-{next(days)}"), command


def test_chain_continues_after_a_night_at_the_quota(backup):
    backup.cluster.run("tenant", "update", "acme", "--quota", 4 * MIB + MIB // 4)
    result = backup.run_night("2030-01-21")
    assert result.returncode != 0 and "quota" in result.stderr
    backup.cluster.run("tenant", "update", "acme", "--quota", "8M")
    assert backup.run_successful_night("2030-01-22")


def test_lost_snapshot_or_image_starts_a_new_chain(backup):
    backup.cluster.run("snapshot", "delete", f"vm1@{backup.list_snapshots()[-1]}")
    assert not backup.run_successful_night("2030-01-21")
    image = backup.list_images()[-1]
    run_program("qemu-io", "-c", "write -z 0 512", image)
    backup.contents[image.stem] = bytes(512) + backup.contents[image.stem][512:]
    assert not backup.run_successful_night("2030-01-22")
