"""Volumes that exchange their names during faults."""

import itertools
import os
import threading

import scenarios
from attachment_scenarios import fail_gateways
from audit_run import AuditRun
from guest_process import GuestProcess
from record import BLOCK_BYTES, SUCCESS

NAME_INDEXES = itertools.count()


class VolumePair:
    def __init__(self, run: AuditRun) -> None:
        self.run = run
        self.first_name, self.second_name, self.spare_name = (
            f"renamed{next(NAME_INDEXES)}" for _ in range(3))
        self.blocks = dict.fromkeys([self.first_name, self.second_name], bytes(BLOCK_BYTES))
        for name in self.blocks:
            run.cluster.run_command("volume", "create", name, "--size", "1M")

    def verify_and_write(self, name: str, uri: str) -> None:
        guest = GuestProcess(uri.replace("{volume}", name))
        outcome, block = guest.read_bytes(0, BLOCK_BYTES)
        if block != self.blocks[name]:
            self.run.record_failure(f"{name} has another volume's block at {uri}: {outcome=}")
        self.blocks[name] = os.urandom(BLOCK_BYTES)
        if (outcome := guest.write_bytes(0, self.blocks[name])) != SUCCESS:
            self.run.record_failure(f"the only client of {name} at {uri} got {outcome}")
        guest.disconnect()

    def exchange_names(self, stop_event: threading.Event) -> None:
        names = [self.spare_name, self.first_name, self.second_name, self.spare_name]
        while not stop_event.is_set():
            for new_name, name in itertools.pairwise(names):
                self.run.repeat_command("volume", "rename", name, new_name,
                                        repetition_error="does not exist")
                self.blocks[new_name] = self.blocks.pop(name)
                for uri in self.run.random.sample(self.run.cluster.list_uris(), 2):
                    self.verify_and_write(new_name, uri)


def rename_volumes_during_faults(run: AuditRun) -> None:
    pairs = [VolumePair(run) for _ in range(3)]
    run.run_beside_scenarios([pair.exchange_names for pair in pairs],
                             [fail_gateways, scenarios.overlap_faults, scenarios.kill_leaders])
    for name in (name for pair in pairs for name in pair.blocks):
        run.cluster.run_command("volume", "delete", name, "--force")
