"""Random snapshot, revert, clone and backup commands on volumes that are being written."""

import contextlib
import dataclasses
import itertools
import json
import random
import subprocess
import tempfile
import threading
from pathlib import Path
from typing import Any, Iterator

from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from operator_client import AuditError, OperatorClient, wait_until
from record import BLOCK_SECTORS, SECTOR_BYTES
from reader_process import ReaderProcess
from snapshot_clients import CODEC, Client, Guest, NbdClient, NvmeClient
from snapshot_model import Content, is_valid_snapshot, list_differences

INITIAL_SECTOR_COUNT = 2048
NVME_FRACTION = 0.3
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


def extend_content(content: Content, sector_count: int) -> Content:
    return content + [0] * (sector_count - len(content))


def get_index(snapshot: str) -> int:
    return int(snapshot.partition("@s")[2])


class VolumeFamily:
    """One volume and its clones, on which one operator runs one command at a time."""

    def __init__(self, run: AuditRun, uses_token: bool) -> None:
        self.run = run
        self.random = random.Random(run.random.random())
        self.tenant = f"family{next(NAME_INDEXES)}"
        self.operator: OperatorClient = run.cluster
        run.cluster.run_command("tenant", "create", self.tenant)
        if uses_token:
            directory = run.cluster.directory / self.tenant
            run.cluster.run_command("token", "create", self.tenant, "--tenant", self.tenant,
                                    "--dir", directory)
            self.operator = OperatorClient(run.cluster.binary, directory / "cluster.toml")
        self.volumes = [Volume(self.create_name("root"), [0] * INITIAL_SECTOR_COUNT)]
        # They stay connected through reverts, so that a gateway's stale state shows.
        self.readers = ReaderProcess()
        self.run_command("volume", "create", self.volumes[0].name, "--tenant", self.tenant,
                         "--size", INITIAL_SECTOR_COUNT * SECTOR_BYTES,
                         repetition_error="already exists")

    def run_command(self, *arguments: Any, repetition_error: str | None = None) -> str:
        return self.run.repeat_command(*arguments, repetition_error=repetition_error,
                                       operator=self.operator)

    def create_name(self, stem: str) -> str:
        return f"{self.tenant}.{stem}{next(NAME_INDEXES)}"

    def choose_growth(self) -> Content:
        return [0] * BLOCK_SECTORS * self.random.choice([0, 0, 1, 37])

    def connect_client(self, export: str, uri: str) -> Client:
        gateway = self.random.choice(self.run.cluster.list_nodes("gateway"))
        # A cluster that 0.2.1 has created has no NVMe addresses.
        if "nvme_address" in self.run.cluster.nodes[gateway] and (self.random.random()
                                                                  < NVME_FRACTION):
            return NvmeClient(self.run, export, gateway)
        return NbdClient(uri)

    def choose_uri(self, export: str) -> str:
        return self.random.choice(self.run.cluster.list_uris()).replace("{volume}", export)

    def get_writer_uri(self, export: str) -> str:
        return self.run.cluster.list_uris()[0].replace("{volume}", export)

    def verify_export(self, export: str, content: Content) -> None:
        self.readers.verify_content(self.choose_uri(export), content)

    @contextlib.contextmanager
    def run_guest(self, volume: Volume, client: Client | None = None) -> Iterator[Guest]:
        client = client or self.connect_client(volume.name, self.get_writer_uri(volume.name))
        if isinstance(client, NvmeClient):
            # Its writes would outdate an NBD client that a lost connection has left behind.
            self.end_client(volume)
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
        with contextlib.closing(self.connect_client(name, self.choose_uri(name))) as client:
            volume.snapshots[name] = content = client.read_sectors(range(len(base)))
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
            with self.run_guest(volume, NbdClient(self.get_writer_uri(volume.name))) as guest:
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
            volume.content = extend_content(volume.snapshots[target], len(volume.content))
            volume.snapshots = {name: content for name, content in volume.snapshots.items()
                                if get_index(name) <= get_index(target)}

    def clone_snapshot(self, volume: Volume) -> None:
        if len(self.volumes) < MAX_VOLUME_COUNT and volume.depth < MAX_CLONE_DEPTH:
            name = self.random.choice(list(volume.snapshots))
            clone = Volume(self.create_name("clone"), volume.snapshots[name] + self.choose_growth(),
                           volume.depth + 1)
            self.run_command("volume", "clone", name, clone.name, "--size",
                             len(clone.content) * SECTOR_BYTES, repetition_error="already exists")
            volume.cloned_indexes.append(get_index(name))
            self.volumes.append(clone)
            self.verify_export(clone.name, clone.content)

    def resize_volume(self, volume: Volume) -> None:
        if growth := self.choose_growth():
            # NBD tells a client the size only when it connects.
            self.readers.close_connections()
            with self.run_guest(volume):
                self.run_command("volume", "resize", volume.name, "--size",
                                 (len(volume.content) + len(growth)) * SECTOR_BYTES)
            volume.content += growth

    def flatten_clone(self, volume: Volume) -> None:
        if volume.depth:
            with self.run_guest(volume):
                # It fails if an earlier flattening has finished.
                with self.run.record_event("flatten", volume=volume.name):
                    self.operator.run_once("volume", "flatten", volume.name)

    def delete_volume(self, volume: Volume) -> None:
        self.readers.close_connections()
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
                self.run.repeat_command("snapshot", "export", older, full)
                self.run.repeat_command("snapshot", "export", newer, increment, "--since",
                                        older.partition("@")[2], "--backing", full.name)
            subprocess.run(["qemu-img", "convert", "-O", "raw", increment, raw], check=True)
            content = CODEC.decode_range(range(len(volume.snapshots[newer])), raw.read_bytes())
        if sectors := list_differences(content, volume.snapshots[newer]):
            raise AuditError(f"the backup of {newer} since {older} has wrong {sectors=}")

    def verify_snapshot_list(self, volume: Volume) -> None:
        names = [f"{volume.name}@{snapshot['name']}" for snapshot in json.loads(
            self.run_command("snapshot", "list", volume.name, "--json"))]
        if names != list(volume.snapshots):
            raise AuditError(f"the snapshots are {names}, expected {list(volume.snapshots)}")

    def run_commands(self, stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            self.run.wait_until_commands_are_allowed()
            volume = self.random.choice(self.volumes)
            steps = [self.create_snapshot]
            if volume.snapshots:
                steps += [self.create_snapshot, self.delete_snapshot, self.revert_volume,
                          self.clone_snapshot, self.flatten_clone, self.delete_relative,
                          self.restore_backup, self.resize_volume]
            self.random.choice(steps)(volume)
            self.verify_export(volume.name, volume.content)
            self.verify_snapshot_list(volume)
            if snapshots := list(self.random.choice(self.volumes).snapshots.items()):
                self.verify_export(*self.random.choice(snapshots))

    def finish_flattening(self, volume: Volume) -> None:
        """Require a clone without snapshots to become independent of its parent."""
        self.create_snapshot(volume)
        while volume.snapshots:
            self.delete_snapshot(volume)
        self.verify_snapshot_list(volume)
        self.flatten_clone(volume)
        wait_until(lambda: not self.run.cluster.get_json("volume", "show", volume.name)["parent"],
                   HEAL_TIMEOUT_SECONDS, f"the flattening of {volume.name}")

    def verify_and_delete_volumes(self) -> None:
        self.finish_flattening(self.volumes[-1])
        for volume in self.random.sample(self.volumes, len(self.volumes)):
            for export, content in [(volume.name, volume.content), *volume.snapshots.items()]:
                self.verify_export(export, content)
            self.delete_volume(volume)
