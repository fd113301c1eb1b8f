"""Pipelined clients of clones, during copies of inherited blocks, flattening and snapshots."""

import asyncio
import contextlib
import itertools
import json
import threading
from typing import Callable

import scenarios
from attachment_scenarios import fail_gateways, inject_faults_and_wipe
from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from operator_client import wait_until
from record import BLOCK_SECTORS, SECTOR_BYTES, SUCCESS, get_time
from recorder import Connection, Request, VolumeClients
from snapshot_clients import NbdClient
from snapshot_scenarios import choose_disk_losses
from volume_family import MAX_CLONE_DEPTH
from write_scenarios import run_requests

LINEAGE_COUNT = 3
SECTOR_COUNT = 4096
CLIENT_RATE = 150
NAME_INDEXES = itertools.count()


class Lineage(VolumeClients):
    """One recorded history, which continues on a clone of its volume every few seconds."""

    def __init__(self, run: AuditRun) -> None:
        self.run = run
        self.name = f"lineage{next(NAME_INDEXES)}"
        self.ancestor_count = 0
        self.block = range(BLOCK_SECTORS)
        run.cluster.run_command("volume", "create", self.name, "--size",
                                SECTOR_COUNT * SECTOR_BYTES)
        super().__init__(self.name, True, run.cluster.list_uris(), CLIENT_RATE,
                         run.random.getrandbits(32), run.record_directory)
        run_requests(self.fill_volume())

    def create_write(self, connection: Connection) -> Request:
        """Half of the writes go to single sectors of one block, so that its copies overlap."""
        if self.random.random() < 0.15:
            self.block = self.choose_range(connection, BLOCK_SECTORS, BLOCK_SECTORS)
        if self.random.random() < 0.5:
            return super().create_write(connection)
        self.recent_writes.append(self.block)
        sector = self.random.choice(self.block)
        return self.write_range(connection, self.random.choice(["write", "write", "zero", "trim"]),
                                range(sector, sector + 1))

    def create_snapshot(self) -> str:
        """Record the snapshot as a read of the whole volume during its command."""
        snapshot, start_time = f"{self.name}@s{next(NAME_INDEXES)}", get_time()
        self.run.repeat_command("snapshot", "create", snapshot, repetition_error="already exists")
        end_time = get_time()
        uri = self.random.choice(self.run.cluster.list_uris()).replace("{volume}", snapshot)
        with contextlib.closing(NbdClient(uri)) as client:
            payload = client.read_bytes(SECTOR_COUNT * SECTOR_BYTES, 0)
        self.record_operation("read", -1, 0, SECTOR_COUNT,
                              self.codec.decode_range(range(SECTOR_COUNT), payload), start_time,
                              end_time, SUCCESS)
        return snapshot

    def delete_volume(self) -> None:
        self.run.repeat_command("volume", "delete", self.name, "--force",
                                repetition_error="does not exist")

    def is_flattened(self) -> bool:
        # The command fails if an earlier flattening has finished.
        self.run.cluster.run_once("volume", "flatten", self.name)
        return not json.loads(self.run.repeat_command("volume", "show", self.name,
                                                      "--json"))["parent"]

    def run_commands(self) -> None:
        try:
            self.run.sleep_randomly(0, 1)
            if self.ancestor_count == MAX_CLONE_DEPTH or self.random.random() < 0.25:
                wait_until(self.is_flattened, HEAL_TIMEOUT_SECONDS, f"flattening of {self.name}")
                self.ancestor_count = 0
            for _ in range(self.random.randint(0, 2)):
                snapshot = self.create_snapshot()
                self.run.sleep_randomly(0, 1)
                self.run.repeat_command("snapshot", "delete", snapshot,
                                        repetition_error="does not exist")
        finally:
            self.is_stopping = True

    async def run_generation(self) -> None:
        self.is_stopping = False
        await asyncio.gather(self.run_load(), asyncio.to_thread(self.run_commands))

    def continue_on_clone(self) -> None:
        clone = f"lineage{next(NAME_INDEXES)}"
        self.run.repeat_command("volume", "clone", self.create_snapshot(), clone, "--size",
                                SECTOR_COUNT * SECTOR_BYTES, repetition_error="already exists")
        self.delete_volume()
        self.name = clone
        self.ancestor_count += 1
        self.select_volume(clone, self.run.cluster.list_uris())

    def run_generations(self, stop_event: threading.Event) -> None:
        while not stop_event.is_set():
            self.run.wait_until_commands_are_allowed()
            self.continue_on_clone()
            asyncio.run(self.run_generation())

    def finish_history(self) -> None:
        """End with zeroes, because the check of leaks expects the blocks of the last reads."""
        run_requests(self.read_volume())
        run_requests(self.fill_volume("trim"))
        run_requests(self.read_volume())
        self.file.flush()
        self.delete_volume()


def use_clones_during(run: AuditRun, *fault_scenarios: Callable[[AuditRun], None]) -> None:
    lineages = [Lineage(run) for _ in range(LINEAGE_COUNT)]
    run.run_beside_scenarios([lineage.run_generations for lineage in lineages], fault_scenarios)
    run.wait_for_healing()
    for lineage in lineages:
        lineage.finish_history()


def use_clones_during_faults(run: AuditRun) -> None:
    use_clones_during(run, fail_gateways, inject_faults_and_wipe, AuditRun.wait_for_healing,
                      scenarios.kill_cluster)


def use_clones_during_disk_losses(run: AuditRun) -> None:
    use_clones_during(run, *choose_disk_losses(run))
