"""Snapshots, reverts, clones and backups of volumes that are being written, during faults."""

import concurrent.futures
import contextlib
import dataclasses
import itertools
import random
import subprocess
import tempfile
import threading
from pathlib import Path
from typing import Any, Callable, Iterator

import exclusion_scenarios
import scenarios
from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from operator_client import AuditError, wait_until
from record import SECTOR_BYTES
from snapshot_clients import CODEC, SECTOR_COUNT, Guest, ReconnectingClient
from snapshot_model import Content, is_valid_snapshot, list_differences

FAMILY_COUNT = 6
MAX_VOLUME_COUNT = 4
MAX_CLONE_DEPTH = 8
NAME_INDEXES = itertools.count()


@dataclasses.dataclass
class Volume:
    name: str
    content: Content
    # An upper bound of the number of ancestors.
    depth: int = 0
    # Oldest first, by `VOLUME@NAME`.
    snapshots: dict[str, Content] = dataclasses.field(default_factory=dict)
    # The number of each snapshot that has been cloned, also of a deleted one.
    cloned_indexes: list[int] = dataclasses.field(default_factory=list)


def get_index(snapshot: str) -> int:
    return int(snapshot.partition("@s")[2])


class VolumeFamily:
    """One volume and its clones, on which one operator runs one command at a time."""

    def __init__(self, run: AuditRun) -> None:
        self.run = run
        self.random = random.Random(run.random.random())
        self.volumes = [Volume(f"root{next(NAME_INDEXES)}", [0] * SECTOR_COUNT)]
        # Some stay connected through reverts, so that a gateway's stale state shows.
        self.readers: dict[str, ReconnectingClient] = {}
        self.run_command("volume", "create", self.volumes[0].name, "--size",
                         SECTOR_COUNT * SECTOR_BYTES, repetition_error="already exists")

    def run_command(self, *arguments: Any, repetition_error: str | None = None) -> None:
        """Repeat a command until it succeeds. One that has failed may have taken effect."""
        errors: list[str] = []

        def try_command() -> bool:
            result = self.run.cluster.run_once(*arguments)
            if not result.returncode:
                return True
            errors.append(result.stderr)
            return len(errors) > 1 and bool(repetition_error and repetition_error in errors[-1])

        with self.run.record_event("command", arguments=list(map(str, arguments))) as details:
            try:
                wait_until(try_command, HEAL_TIMEOUT_SECONDS, f"success of {arguments}")
            finally:
                details["errors"] = sorted(set(errors))

    def choose_uri(self, export: str) -> str:
        return self.random.choice(self.run.cluster.list_uris()).replace("{volume}", export)

    def get_writer_uri(self, export: str) -> str:
        return self.run.cluster.list_uris()[0].replace("{volume}", export)

    def verify_export(self, export: str, content: Content) -> None:
        uri = self.choose_uri(export)
        reader = self.readers.setdefault(uri, ReconnectingClient(uri))
        reader.verify_sectors(content)
        # This process is one client of a gateway, and a revert outdates a connected client.
        if uri == self.get_writer_uri(export):
            reader.close()

    def close_readers(self) -> None:
        while self.readers:
            self.readers.popitem()[1].close()

    @contextlib.contextmanager
    def run_guest(self, volume: Volume) -> Iterator[Guest]:
        client = ReconnectingClient(self.get_writer_uri(volume.name))
        guest = Guest(client, volume.content, self.random.random())
        with guest.run_thread():
            yield guest
            guest.stop_event.wait(self.random.uniform(0, 0.3))

    def create_snapshot(self, volume: Volume) -> None:
        name = f"{volume.name}@s{next(NAME_INDEXES)}"
        with self.run_guest(volume) as guest:
            guest.stop_event.wait(self.random.uniform(0, 0.5))
            with guest.lock:
                base, first_index = list(volume.content), guest.acknowledged_count
            self.run_command("snapshot", "create", name, repetition_error="already exists")
            concurrent_writes = guest.writes[first_index:]
        with contextlib.closing(ReconnectingClient(self.choose_uri(name))) as client:
            volume.snapshots[name] = content = client.read_sectors()
        if not is_valid_snapshot(content, base, concurrent_writes):
            raise AuditError(f"{name} is no state of its volume during the command: sectors="
                             f"{list_differences(content, base)} {concurrent_writes=}")

    def delete_snapshot(self, volume: Volume) -> None:
        name = self.random.choice(list(volume.snapshots))
        with self.run_guest(volume):
            self.run_command("snapshot", "delete", name, repetition_error="does not exist")
        del volume.snapshots[name]

    def end_client(self, volume: Volume) -> None:
        """After a lost connection, only a write and NBD_CMD_DISC end this process's client."""
        while True:
            with self.run_guest(volume) as guest:
                pass
            if not guest.client.has_lost_connection:
                return

    def revert_volume(self, volume: Volume) -> None:
        names = [name for name in volume.snapshots
                 if get_index(name) >= max(volume.cloned_indexes, default=0)]
        if names:
            target = self.random.choice(names)
            self.end_client(volume)
            self.run_command("snapshot", "revert", target, "--force")
            volume.content = list(volume.snapshots[target])
            volume.snapshots = {name: content for name, content in volume.snapshots.items()
                                if get_index(name) <= get_index(target)}

    def clone_snapshot(self, volume: Volume) -> None:
        if len(self.volumes) < MAX_VOLUME_COUNT and volume.depth < MAX_CLONE_DEPTH:
            name = self.random.choice(list(volume.snapshots))
            clone = Volume(f"clone{next(NAME_INDEXES)}", list(volume.snapshots[name]),
                           volume.depth + 1)
            self.run_command("volume", "clone", name, clone.name, repetition_error="already exists")
            volume.cloned_indexes.append(get_index(name))
            self.volumes.append(clone)
            self.verify_export(clone.name, clone.content)

    def flatten_clone(self, volume: Volume) -> None:
        if volume.depth:
            with self.run_guest(volume):
                # It fails if an earlier flattening has finished.
                with self.run.record_event("flatten", volume=volume.name):
                    self.run.cluster.run_once("volume", "flatten", volume.name)

    def delete_volume(self, volume: Volume) -> None:
        self.close_readers()
        # A reader that has lost its connection stays attached while this process runs.
        self.run_command("volume", "delete", volume.name, "--force",
                         repetition_error="does not exist")
        self.volumes.remove(volume)

    def delete_relative(self, volume: Volume) -> None:
        if len(self.volumes) > 2:
            self.delete_volume(self.random.choice([other for other in self.volumes
                                                   if other is not volume]))

    def restore_backup(self, volume: Volume) -> None:
        if len(volume.snapshots) < 2:
            return
        older, newer = sorted(self.random.sample(list(volume.snapshots), 2), key=get_index)
        with tempfile.TemporaryDirectory(dir=self.run.record_directory.parent) as directory:
            full, increment, raw = (Path(directory, name) for name in ("a.qcow2", "b.qcow2", "raw"))
            with self.run_guest(volume):
                self.run_command("snapshot", "export", older, full)
                self.run_command("snapshot", "export", newer, increment, "--since",
                                 older.partition("@")[2], "--backing", full.name)
            subprocess.run(["qemu-img", "convert", "-O", "raw", increment, raw], check=True)
            content = CODEC.decode_range(range(SECTOR_COUNT), raw.read_bytes())
        if sectors := list_differences(content, volume.snapshots[newer]):
            raise AuditError(f"the backup of {newer} since {older} has wrong {sectors=}")

    def run_commands(self, stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            volume = self.random.choice(self.volumes)
            steps = [self.create_snapshot]
            if volume.snapshots:
                steps += [self.create_snapshot, self.delete_snapshot, self.revert_volume,
                          self.clone_snapshot, self.flatten_clone, self.delete_relative,
                          self.restore_backup]
            self.random.choice(steps)(volume)
            self.verify_export(volume.name, volume.content)
            if snapshots := list(self.random.choice(self.volumes).snapshots.items()):
                self.verify_export(*self.random.choice(snapshots))

    def verify_and_delete_volumes(self) -> None:
        for volume in self.random.sample(self.volumes, len(self.volumes)):
            for export, content in [(volume.name, volume.content), *volume.snapshots.items()]:
                self.verify_export(export, content)
            self.delete_volume(volume)


def use_snapshots_during(run: AuditRun, *fault_scenarios: Callable[[AuditRun], None]) -> None:
    families = [VolumeFamily(run) for _ in range(FAMILY_COUNT)]
    stop_event = threading.Event()

    def run_family(family: VolumeFamily) -> None:
        try:
            family.run_commands(stop_event)
        except AuditError as error:
            run.record_failure(str(error))
            families.remove(family)

    with concurrent.futures.ThreadPoolExecutor(FAMILY_COUNT) as executor:
        futures = [executor.submit(run_family, family) for family in list(families)]
        try:
            for scenario in fault_scenarios:
                run.sleep_randomly(1, 3)
                scenario(run)
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    run.wait_for_healing()
    for family in families:
        family.verify_and_delete_volumes()


def use_snapshots_during_faults(run: AuditRun) -> None:
    use_snapshots_during(run, scenarios.overlap_faults, scenarios.kill_cluster)


def use_snapshots_during_replacements(run: AuditRun) -> None:
    use_snapshots_during(run, scenarios.wipe_server, scenarios.drain_server)


def use_snapshots_during_exclusion(run: AuditRun) -> None:
    use_snapshots_during(run, exclusion_scenarios.cut_off_servers)
