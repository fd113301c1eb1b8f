#!/usr/bin/env python3
"""Checks the models exhaustively with Spin, and checks that Spin finds each seeded mistake."""

import argparse
import concurrent.futures
import dataclasses
import pathlib
import re
import subprocess
import sys
import tempfile
from typing import ClassVar

MODEL_DIRECTORY = pathlib.Path(__file__).resolve().parent


@dataclasses.dataclass(frozen=True)
class Bounds:
    """The limits of one search. Each field becomes an uppercase macro of the model."""

    model: ClassVar[str] = "chain.pml"
    server_count: int = 3
    initial_members: int = 0b111
    max_index: int = 1
    max_epoch: int = 3
    max_restarts: int = 0
    max_disk_faults: int = 0
    max_delegations: int = 0
    max_standby_changes: int = 0
    max_rollbacks: int = 0
    has_stamps: int = 0
    has_skips: int = 0


@dataclasses.dataclass(frozen=True)
class OwnershipBounds:
    """The same for the model of ownership."""

    model: ClassVar[str] = "ownership.pml"
    client_count: int = 3
    max_index: int = 9
    max_writes: int = 3
    max_timeouts: int = 1
    max_delays: int = 0
    max_restarts: int = 0
    max_unknown_clients: int = 0
    max_attachments: int = 0
    max_handovers: int = 0
    max_rollbacks: int = 0


@dataclasses.dataclass(frozen=True)
class NameReuseBounds:
    """The same for the model of reused names."""

    model: ClassVar[str] = "name_reuse.pml"
    max_restarts: int = 2


@dataclasses.dataclass(frozen=True)
class DeletionBounds:
    """The same for the model of an unforced deletion."""

    model: ClassVar[str] = "deletion.pml"
    max_changes: int = 2
    max_elections: int = 2


@dataclasses.dataclass(frozen=True)
class FreshnessBounds:
    """The same for the model of freshness stamps."""

    model: ClassVar[str] = "freshness.pml"
    max_stamp: int = 3
    max_epoch: int = 2
    max_writes: int = 1
    max_restarts: int = 2
    max_rebuilds: int = 1
    has_disk_loss: int = 0


@dataclasses.dataclass(frozen=True)
class LeaseBounds:
    """The same for the model of read leases."""

    model: ClassVar[str] = "leases.pml"
    server_count: int = 3
    max_epoch: int = 2
    max_restarts: int = 0
    has_chain_read: int = 0


@dataclasses.dataclass(frozen=True)
class ExclusionBounds:
    """The same for the model of an exclusion."""

    model: ClassVar[str] = "exclusion.pml"
    server_count: int = 3
    initial_members: int = 0b11
    max_epoch: int = 3
    max_epoch_before_exclusion: int = 1
    max_restarts: int = 0
    has_old_disk: int = 0
    has_skips: int = 0
    has_reversion: int = 0


AnyBounds = (
    Bounds | DeletionBounds | ExclusionBounds | FreshnessBounds | LeaseBounds | NameReuseBounds
    | OwnershipBounds
)
EXCLUDED_OLD_DISK_BOUNDS = ExclusionBounds(max_restarts=1, has_old_disk=1)
REVERSION_BOUNDS = ExclusionBounds(max_epoch=4, has_reversion=1)
LATE_EXCLUSION_BOUNDS = ExclusionBounds(server_count=4, max_epoch_before_exclusion=2)
CHAIN_READ_BOUNDS = LeaseBounds(server_count=4, max_epoch=3, has_chain_read=1)
STANDBY_BOUNDS = Bounds(max_standby_changes=1)
ROLLBACK_BOUNDS = Bounds(initial_members=0b11, max_disk_faults=1, max_rollbacks=1)
SKIPPED_EPOCH_BOUNDS = Bounds(
    initial_members=0b11, max_restarts=1, max_delegations=1, max_rollbacks=1
)
TWO_DISK_BOUNDS = Bounds(max_epoch=2, max_disk_faults=2)
SHORT_CHAIN_TWO_DISK_BOUNDS = Bounds(initial_members=0b11, max_epoch=2, max_disk_faults=2)
THREE_WRITER_BOUNDS = OwnershipBounds(max_index=11)
DELAY_BOUNDS = OwnershipBounds(client_count=2, max_delays=1, max_restarts=1)
OPERATOR_BOUNDS = OwnershipBounds(
    client_count=2, max_unknown_clients=1, max_attachments=1, max_handovers=1
)
OWNER_ROLLBACK_BOUNDS = OwnershipBounds(
    client_count=2, max_index=7, max_writes=2, max_attachments=1, max_rollbacks=1
)
STAMP_BOUNDS = Bounds(max_epoch=2, max_disk_faults=2, has_stamps=1)
DISK_LOSS_BOUNDS = FreshnessBounds(max_epoch=1, max_restarts=3, has_disk_loss=1)
SKIP_BOUNDS = Bounds(max_epoch=2, max_disk_faults=2, has_stamps=1, has_skips=1)
SHORT_CHAIN_STAMP_BOUNDS = Bounds(initial_members=0b11, max_epoch=2, max_disk_faults=2,
                                  has_stamps=1)

FAST_BOUNDS: list[AnyBounds] = [
    ExclusionBounds(initial_members=0b111, max_restarts=1, has_old_disk=1, has_skips=1),
    EXCLUDED_OLD_DISK_BOUNDS,
    REVERSION_BOUNDS,
    ExclusionBounds(max_epoch_before_exclusion=2),
    ExclusionBounds(initial_members=0b111, max_epoch_before_exclusion=2),
    THREE_WRITER_BOUNDS,
    DELAY_BOUNDS,
    OPERATOR_BOUNDS,
    OWNER_ROLLBACK_BOUNDS,
    NameReuseBounds(),
    DeletionBounds(),
    STANDBY_BOUNDS,
    Bounds(max_epoch=2, max_restarts=1, max_standby_changes=1),
    Bounds(server_count=4, initial_members=0b11, max_epoch=2, max_standby_changes=1),
    LeaseBounds(max_restarts=1),
    CHAIN_READ_BOUNDS,
    ROLLBACK_BOUNDS,
    SKIPPED_EPOCH_BOUNDS,
    TWO_DISK_BOUNDS,
    SHORT_CHAIN_TWO_DISK_BOUNDS,
    FreshnessBounds(),
    DISK_LOSS_BOUNDS,
    STAMP_BOUNDS,
    SKIP_BOUNDS,
    SHORT_CHAIN_STAMP_BOUNDS,
    Bounds(max_restarts=1),
    Bounds(initial_members=0b11, max_disk_faults=1),
    Bounds(max_index=2, max_epoch=2, max_restarts=1, max_disk_faults=1),
    Bounds(max_restarts=1, max_delegations=1),
]
FULL_BOUNDS: list[AnyBounds] = [
    LATE_EXCLUSION_BOUNDS,
    ExclusionBounds(server_count=4, initial_members=0b111, max_epoch_before_exclusion=2),
    ExclusionBounds(initial_members=0b111, max_epoch=4),
    ExclusionBounds(initial_members=0b111, max_restarts=2, has_old_disk=1),
    ExclusionBounds(max_restarts=2, has_old_disk=1),
    ExclusionBounds(max_epoch=4, max_restarts=1, has_old_disk=1, has_reversion=1),
    ExclusionBounds(initial_members=0b111, max_restarts=2, has_old_disk=1, has_skips=1),
    OwnershipBounds(client_count=2, max_timeouts=2, max_delays=2, max_restarts=1),
    OwnershipBounds(max_writes=2, max_delays=1, max_restarts=1),
    OwnershipBounds(max_index=8, max_writes=2, max_timeouts=0, max_handovers=2),
    OwnershipBounds(client_count=2, max_index=8, max_handovers=1, max_rollbacks=1),
    OwnershipBounds(max_index=8, max_writes=2, max_rollbacks=1),
    LeaseBounds(max_epoch=3),
    dataclasses.replace(SKIP_BOUNDS, max_restarts=1),
    FreshnessBounds(max_stamp=4, max_writes=2, max_restarts=3),
    FreshnessBounds(max_stamp=4, max_epoch=1, max_restarts=3, has_disk_loss=1),
    Bounds(initial_members=0b11, max_restarts=1, max_disk_faults=1, has_stamps=1),
    Bounds(max_index=2, max_restarts=1),
    Bounds(max_restarts=2, max_disk_faults=1),
    Bounds(max_epoch=4, max_restarts=1),
    Bounds(server_count=4, max_restarts=1),
    Bounds(initial_members=0b11, max_disk_faults=1, max_delegations=1),
    Bounds(max_disk_faults=1, max_delegations=1),
    Bounds(max_index=2, max_delegations=1),
    Bounds(initial_members=0b11, max_epoch=4, max_delegations=1),
]
MISTAKES: dict[str, AnyBounds] = {
    "NOTICE_PRECEDES_COMMIT": ExclusionBounds(),
    "READMISSION_ENDS_EXCLUSION": ExclusionBounds(),
    "OUTDATED_EPOCH_IS_ENDED": LATE_EXCLUSION_BOUNDS,
    "RESTARTED_SURVIVOR_RUNS": ExclusionBounds(max_epoch=2, max_restarts=1, has_old_disk=1),
    "RUNNING_PROPOSAL_IS_IGNORED": LATE_EXCLUSION_BOUNDS,
    "OMITTED_MEMBER_IS_WITNESS": ExclusionBounds(server_count=4),
    "ACTIVATION_PRECEDES_RECORDING": ExclusionBounds(),
    "CLOSED_SERVER_CONTINUES": ExclusionBounds(),
    "CLOSURE_PRECEDES_ADOPTION": ExclusionBounds(),
    "DECISION_IS_ADOPTED_AFTER_CLOSURE": ExclusionBounds(initial_members=0b111, max_epoch=4),
    "REVERSION_FOLLOWS_RECORDING": REVERSION_BOUNDS,
    "RESTARTED_SERVER_CLOSES": EXCLUDED_OLD_DISK_BOUNDS,
    "RESTARTED_SERVER_SUFFICES_ALONE": EXCLUDED_OLD_DISK_BOUNDS,
    "CACHED_NAME_IS_NOT_CONFIRMED": NameReuseBounds(),
    "NAME_IS_REUSED_WHILE_THE_CHAIN_WORKS": NameReuseBounds(),
    "READ_BEFORE_RECORD_IS_SAVED": NameReuseBounds(),
    "RECONNECT_BY_NAME": NameReuseBounds(),
    "CLOSURE_OUTLASTS_CHANGE": DeletionBounds(),
    "CLOSURE_TIMES_OUT": DeletionBounds(),
    "GATEWAY_REPORT_PRECEDES_SEAL": DeletionBounds(),
    "GATEWAY_REPORT_SUFFICES": DeletionBounds(),
    "STANDBY_CHANGE_KEEPS_OLD_SPEC": DeletionBounds(),
    "STANDBY_CHANGE_PRECEDES_COMMIT": DeletionBounds(),
    "STATUS_REPLACES_SEAL": DeletionBounds(),
    "UNCOMMITTED_RECORD_IS_IGNORED": DeletionBounds(),
    "ACCESS_DOES_NOT_WAIT": DELAY_BOUNDS,
    "CLOSED_CLIENT_IS_RENEWED": DELAY_BOUNDS,
    "DELAYED_ACQUIRE_TAKES_EFFECT": DELAY_BOUNDS,
    "ENDED_CLIENT_ACQUIRES": DELAY_BOUNDS,
    "ENDED_CLIENT_USES_LATE_ANSWER": DELAY_BOUNDS,
    "LAST_CLIENT_WINS": DELAY_BOUNDS,
    "ORDER_IS_IGNORED": DELAY_BOUNDS,
    "OWNER_IS_DISPLACED": DELAY_BOUNDS,
    "READ_BEFORE_ACCESS_IS_SAVED": DELAY_BOUNDS,
    "RELEASE_FORGETS_WINDOW": DELAY_BOUNDS,
    "RESTART_FORGETS_ACCESS": DELAY_BOUNDS,
    "SILENT_OWNER_KEEPS_WRITING": DELAY_BOUNDS,
    "TOKEN_IS_IGNORED": DELAY_BOUNDS,
    "TARGET_SURVIVES_THIRD_WRITER": THREE_WRITER_BOUNDS,
    "VOID_OWNER_HAS_TARGETS": THREE_WRITER_BOUNDS,
    "FLUSH_HAS_NO_TARGETS": THREE_WRITER_BOUNDS,
    "FLUSH_OF_READER_IS_NOT_HELD": THREE_WRITER_BOUNDS,
    "ATTACH_ONLY_RELEASES": OPERATOR_BOUNDS,
    "HANDOVER_NEVER_ENDS": OPERATOR_BOUNDS,
    "HANDOVER_WITH_UNANSWERED_WRITE": OPERATOR_BOUNDS,
    "UNKNOWN_CLIENT_IS_NEW": OPERATOR_BOUNDS,
    "SECOND_GATEWAY_RENEWS_PROCESS": OPERATOR_BOUNDS,
    "ENDED_CLIENT_IS_FORGOTTEN": OPERATOR_BOUNDS,
    "ONLY_ACCESSES_ARE_SHARED": OPERATOR_BOUNDS,
    "ROLLBACK_STOPS_NOBODY": OWNER_ROLLBACK_BOUNDS,
    "ROLLBACK_UNDOES_ATTACH": OWNER_ROLLBACK_BOUNDS,
    "CHAIN_READ_SKIPS_MEMBER": CHAIN_READ_BOUNDS,
    "CLIENT_ACCEPTS_REVOKED_REPLY": LeaseBounds(),
    "LEASE_SHARED_BETWEEN_GATEWAYS": LeaseBounds(),
    "LEASE_SURVIVES_GATEWAY_RESTART": LeaseBounds(),
    "ONE_CONFIRMATION_ENDS_ALL_LEASES": LeaseBounds(),
    "ONE_GRANT_SUFFICES": LeaseBounds(server_count=4),
    "RESTARTED_GRANTOR_FORGETS_LEASES": LeaseBounds(max_restarts=1),
    "BLANK_DISK_OUTDATES_UNRECORDED_ONE": FreshnessBounds(),
    "SECOND_BLANK_DISK_OUTDATES_UNRECORDED_ONE": DISK_LOSS_BOUNDS,
    "UNSTAMPED_COPY_IS_UNKNOWN": FreshnessBounds(),
    "ONE_STAMP_PER_PROCESS": FreshnessBounds(),
    "REBUILD_KEEPS_STAMPS": FreshnessBounds(),
    "REPLACED_DISK_IS_FORGOTTEN": FreshnessBounds(),
    "SEAL_PRECEDES_VERDICT": FreshnessBounds(),
    "STAMP_OVERTAKES_WRITE": FreshnessBounds(),
    "UNJUDGED_STAMP_IS_ECHOED": FreshnessBounds(),
    "UNRECORDED_DISK_IS_FRESH": FreshnessBounds(),
    "VERDICT_IS_NOT_STORED": FreshnessBounds(),
    "FRESH_WITNESS_SUFFICES_ALONE": STAMP_BOUNDS,
    "SKIP_TRUSTS_STALE_WITNESS": SKIP_BOUNDS,
    "STALE_WITNESSES_SUFFICE": SHORT_CHAIN_STAMP_BOUNDS,
    "DECIDED_EPOCH_COUNTS_AS_COMMITTED": SKIPPED_EPOCH_BOUNDS,
    "DIVERGENT_REPLICA_TRUSTED": ROLLBACK_BOUNDS,
    "INTERRUPTED_PREPARE_FORGETS_CHECK": ROLLBACK_BOUNDS,
    "LAST_REMAINING_WITNESS_SUFFICES": SHORT_CHAIN_TWO_DISK_BOUNDS,
    "LEADER_AND_STANDBY_RUNNER_CHOOSE_OTHER_LOGS": STANDBY_BOUNDS,
    "LEAVING_MEMBER_FORGETS_DECISION": Bounds(server_count=4, max_delegations=1),
    "LONE_RESTARTED_WITNESS": Bounds(initial_members=0b11, max_epoch=2, max_disk_faults=1),
    "LONGEST_LOG_IGNORES_EPOCH": Bounds(),
    "MISSING_MEMBER_IS_NOT_AWAITED": TWO_DISK_BOUNDS,
    "NO_LEASE_WAIT": Bounds(max_epoch=2),
    "NO_WITNESS_CHECK": Bounds(server_count=4, initial_members=0b11, max_epoch=2),
    "ONE_MEMBER_EPOCH": Bounds(max_epoch=2),
    "PARTIAL_MEMBER_COUNTS_AS_COPY": Bounds(initial_members=0b11, max_epoch=2),
    "READ_SKIPS_COMMIT_WAIT": Bounds(max_epoch=1),
    "REPORTED_DECISION_IGNORED": Bounds(server_count=4, max_delegations=1),
    "RESTART_RESUMES_EPOCH": Bounds(max_epoch=2, max_restarts=1),
    "RETURNING_REPLICA_KEEPS_SUFFIX": Bounds(),
    "SEALED_MEMBER_READS": Bounds(max_epoch=2),
    "TAIL_IGNORES_DURABLE_INDEX": Bounds(max_epoch=1),
}


def run_spin(bounds: AnyBounds, mistake: str | None) -> str:
    """Builds and runs the verifier in a temporary directory, and returns its output."""
    macros = [f"-D{name.upper()}={value}" for name, value in dataclasses.asdict(bounds).items()]
    if mistake:
        macros.append(f"-DMISTAKE_{mistake}")
    optimization = "-O0" if mistake else "-O2"
    commands = [
        ["spin", *macros, "-a", str(MODEL_DIRECTORY / bounds.model)],
        ["gcc", optimization, "-w", "-DSAFETY", "-DCOLLAPSE", "-DMEMLIM=12000", "-opan", "pan.c"],
        ["./pan", "-n", "-w24"],
    ]
    with tempfile.TemporaryDirectory() as directory:
        for command in commands:
            result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
            if result.returncode != 0:
                sys.exit(f"{command[0]} failed:\n{result.stdout}{result.stderr}")
    return result.stdout


def check_model(bounds: AnyBounds, mistake: str | None = None) -> bool:
    """Returns whether the search is complete without an error, or finds `mistake` if given."""
    output = run_spin(bounds, mistake)
    if mistake:
        has_passed = "assertion violated" in output
    else:
        is_complete = not re.search("Search not completed|max search depth too small", output)
        has_passed = is_complete and "errors: 0" in output
    state_count = re.findall(r"(\S+) states, stored", output)[0]
    print(f"{'ok' if has_passed else 'FAILED'}: {mistake or bounds}: {state_count} states")
    if not has_passed:
        print(output)
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--full", action="store_true", help="use the larger bounds")
    all_bounds = FULL_BOUNDS if parser.parse_args().full else FAST_BOUNDS
    with concurrent.futures.ThreadPoolExecutor(max_workers=4) as executor:
        checks = [executor.submit(check_model, bounds) for bounds in all_bounds]
        checks += [executor.submit(check_model, bounds, name) for name, bounds in MISTAKES.items()]
    return 0 if all(check.result() for check in checks) else 1


if __name__ == "__main__":
    sys.exit(main())
