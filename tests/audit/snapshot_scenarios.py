"""Snapshots, reverts, clones and backups of volumes that are being written, during faults."""

import concurrent.futures
import functools
import threading
from typing import Callable

import exclusion_scenarios
import scenarios
from attachment_scenarios import fail_gateways
from audit_run import AuditRun
from operator_client import AuditError
from volume_family import VolumeFamily

FAMILY_COUNT = 6


def use_snapshots_during(run: AuditRun, *fault_scenarios: Callable[[AuditRun], None],
                         uses_tokens: bool = True) -> None:
    families = [VolumeFamily(run, uses_tokens and index % 2 == 1) for index in range(FAMILY_COUNT)]

    def run_family(family: VolumeFamily, stop_event: threading.Event) -> None:
        try:
            family.run_commands(stop_event)
        except AuditError as error:
            run.record_failure(str(error))
            families.remove(family)

    run.run_beside_scenarios([functools.partial(run_family, family) for family in families],
                             fault_scenarios)
    if len(families) < FAMILY_COUNT:
        raise AuditError(f"{FAMILY_COUNT - len(families)} volume families have failed")
    run.wait_for_healing()
    with concurrent.futures.ThreadPoolExecutor(FAMILY_COUNT) as executor:
        list(executor.map(VolumeFamily.verify_and_delete_volumes, families))


def use_snapshots_during_faults(run: AuditRun) -> None:
    use_snapshots_during(run, scenarios.overlap_faults, scenarios.kill_cluster)


def use_snapshots_during_gateway_faults(run: AuditRun) -> None:
    use_snapshots_during(run, fail_gateways)


def use_snapshots_during_leader_crashes(run: AuditRun) -> None:
    use_snapshots_during(run, scenarios.kill_leaders)


def use_snapshots_during_replacements(run: AuditRun) -> None:
    use_snapshots_during(run, scenarios.wipe_server, scenarios.drain_server)


def choose_disk_losses(run: AuditRun) -> list[Callable[[AuditRun], None]]:
    disk_scenarios = [scenarios.wipe_two_members, scenarios.wipe_survivor, scenarios.damage_blocks,
                      scenarios.wipe_during_catch_up, scenarios.roll_back_server]
    return [step for scenario in run.random.sample(disk_scenarios, 3)
            for step in (AuditRun.wait_for_healing, scenario)]


def use_snapshots_during_disk_losses(run: AuditRun) -> None:
    use_snapshots_during(run, *choose_disk_losses(run))


def use_snapshots_during_rebuild(run: AuditRun) -> None:
    # A rebuild revokes all tokens.
    use_snapshots_during(run, scenarios.lose_config_store, uses_tokens=False)


def use_snapshots_during_exclusion(run: AuditRun) -> None:
    use_snapshots_during(run, exclusion_scenarios.cut_off_servers)


def use_snapshots_during_cluster_rollback(run: AuditRun) -> None:
    """The run must fail."""
    use_snapshots_during(run, scenarios.roll_back_cluster)
