#!/usr/bin/python3
"""Run faults on a local cluster under recorded load, and check the record against the promises."""

import argparse
import itertools
import random
import subprocess
import sys
import time
import traceback
from pathlib import Path
from typing import Any, Iterator

import attachment_scenarios
import checker
import clone_scenarios
import command_scenarios
import exclusion_scenarios
import loss_scenarios
import metadata_scenarios
import move_scenarios
import name_scenarios
import nvme_scenarios
import pacing_scenarios
import scenarios
import snapshot_scenarios
import space_scenarios
import staleness_scenarios
import tenant_scenarios
import token_scenarios
import upgrade_scenarios
import volume_scenarios
import write_scenarios
from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from local_cluster import LocalCluster, enter_namespaces
from operator_client import AuditError, OperatorClient
from planted_answers import REPLACEMENTS

# Each scenario with its number of runs per round.
SCENARIO_WEIGHTS = {
    scenarios.overlap_faults: 3,
    scenarios.fail_one_server: 3,
    scenarios.isolate_tail_with_reader: 2,
    scenarios.isolate_tail_from_servers: 2,
    scenarios.kill_cluster: 1,
    scenarios.wipe_two_members: 1,
    scenarios.wipe_survivor: 2,
    scenarios.wipe_during_catch_up: 1,
    scenarios.wipe_server: 3,
    scenarios.roll_back_server: 2,
    scenarios.remove_isolated_server: 1,
    scenarios.drain_server: 1,
    scenarios.damage_blocks: 1,
    scenarios.run_lone_old_disk: 1,
    scenarios.run_lone_empty_disk: 1,
    scenarios.replace_etcd_disk: 1,
    scenarios.lose_config_store: 1,
    scenarios.stop_config_service: 1,
    scenarios.fail_config_hosts: 1,
    scenarios.reset_leader_connections: 1,
    scenarios.fence_gateway: 2,
    metadata_scenarios.create_volumes_after_rebuilds: 1,
    metadata_scenarios.fail_config_during_checkpoints: 1,
    move_scenarios.stop_config_during_rebalancing: 1,
    move_scenarios.fail_config_during_moves: 2,
    move_scenarios.fail_members_during_moves: 2,
    move_scenarios.fail_members_after_uncommitted_change: 2,
    move_scenarios.run_commands_during_moves: 1,
    move_scenarios.lose_config_store_during_moves: 1,
    write_scenarios.fail_members_after_write: 2,
    space_scenarios.lose_servers_without_space: 1,
    space_scenarios.lose_servers_full_of_snapshots: 1,
    space_scenarios.fail_full_servers: 1,
    space_scenarios.measure_recovery_traffic: 1,
    staleness_scenarios.depose_leaders_under_reads: 1,
    staleness_scenarios.depose_leaders_under_volume_reads: 1,
    staleness_scenarios.depose_leaders_under_setting_reads: 1,
    staleness_scenarios.cut_leader_from_etcd: 1,
    staleness_scenarios.slow_down_etcd: 1,
    volume_scenarios.change_volumes_during_moves: 1,
    volume_scenarios.rebuild_changed_volumes: 1,
    volume_scenarios.fence_gateway_during_moves: 1,
    pacing_scenarios.drain_slow_servers: 1,
    pacing_scenarios.pace_rejoins: 1,
    pacing_scenarios.resume_volumes: 1,
    attachment_scenarios.migrate_guests_during_faults: 2,
    attachment_scenarios.migrate_guests_during_gateway_faults: 2,
    attachment_scenarios.migrate_guests_during_rebuild: 1,
    attachment_scenarios.migrate_tls_guests: 1,
    attachment_scenarios.reuse_volume_name: 1,
    loss_scenarios.lose_blocks: 1,
    loss_scenarios.confirm_old_disk: 1,
    loss_scenarios.rebuild_without_servers: 1,
    loss_scenarios.salvage_volume: 1,
    loss_scenarios.lose_racks: 1,
    tenant_scenarios.grow_thin_volume: 1,
    tenant_scenarios.stop_reading_replies: 1,
    tenant_scenarios.interrupt_imports: 1,
    snapshot_scenarios.use_snapshots_during_faults: 2,
    snapshot_scenarios.use_snapshots_during_replacements: 1,
    snapshot_scenarios.use_snapshots_during_gateway_faults: 1,
    snapshot_scenarios.use_snapshots_during_leader_crashes: 1,
    snapshot_scenarios.use_snapshots_during_disk_losses: 1,
    snapshot_scenarios.use_snapshots_during_rebuild: 1,
    clone_scenarios.use_clones_during_faults: 2,
    clone_scenarios.use_clones_during_disk_losses: 1,
    command_scenarios.run_commands_during_leader_crashes: 1,
    name_scenarios.rename_volumes_during_faults: 1,
    nvme_scenarios.use_nvme_during_faults: 1,
    nvme_scenarios.move_nvme_hosts_during_faults: 1,
    nvme_scenarios.move_nvme_hosts_during_gateway_faults: 1,
    nvme_scenarios.move_nvme_hosts_during_rebuild: 1,
    token_scenarios.use_tokens_during_faults: 1,
    token_scenarios.use_tokens_during_rebuild: 1,
    snapshot_scenarios.use_snapshots_during_exclusion: 0,
    exclusion_scenarios.skip_missing_server: 1,
    exclusion_scenarios.cut_off_servers: 0,
    scenarios.measure_untouched_latency: 0,
    scenarios.roll_back_cluster: 0,
    snapshot_scenarios.use_snapshots_during_cluster_rollback: 0,
    nvme_scenarios.use_nvme_during_cluster_rollback: 0,
    token_scenarios.use_tokens_during_cluster_rollback: 0,
}
SCENARIOS = {scenario.__name__: scenario for scenario in SCENARIO_WEIGHTS}
# Budgets that bind at this size, and hold-downs that some faults outlast.
SETTINGS = ["recovery.zone_bandwidth=24M", "recovery.rack_bandwidth=16M",
            "recovery.server_bandwidth=12M", "recovery.replace_delay=6s",
            "recovery.correlated_replace_delay=9s", "recovery.single_copy_delay=4s",
            "recovery.scrub_interval=5m", "max_poll_duration=0", "gateway.thread_count=2"]


def generate_scenarios(options: argparse.Namespace) -> Iterator[Any]:
    """Yield each selected scenario once, or shuffled rounds for `options.seconds`."""
    scenario_round = [SCENARIOS[name] for name in options.scenario or []] or [
        scenario for scenario, weight in SCENARIO_WEIGHTS.items() for _ in range(weight)]
    if not options.seconds:
        yield from dict.fromkeys(scenario_round)
        return
    generator = random.Random(options.seed)
    rounds = (generator.sample(scenario_round, len(scenario_round)) for _ in itertools.count())
    deadline = time.monotonic() + options.seconds
    yield from itertools.takewhile(lambda _: time.monotonic() < deadline,
                                   itertools.chain.from_iterable(rounds))


def start_script(name: str, *arguments: Any) -> "subprocess.Popen[bytes]":
    return subprocess.Popen([sys.executable, Path(__file__).with_name(name), *map(str, arguments)])


def stop_script(run: AuditRun, process: "subprocess.Popen[bytes]") -> None:
    process.terminate()
    try:
        if process.wait(HEAL_TIMEOUT_SECONDS):
            run.record_failure(f"{process.args!r} exited with {process.returncode}")
    except subprocess.TimeoutExpired as error:
        process.kill()
        run.record_failure(str(error))


def record_run(options: argparse.Namespace, record_directory: Path) -> None:
    binary_link = options.directory / "catena"
    binary_link.symlink_to(options.upgrade_from or options.binary)
    cluster = LocalCluster(binary_link, options.directory / "cluster")
    cluster.create_nodes("--servers", options.servers, "--racks", 4, "--gateways", 2,
                         "--capacity", options.capacity,
                         *(f"--set={setting}" for setting in SETTINGS + options.set))
    cluster.run_command("volume", "create", "v", "--size", options.volume_size,
                        "--count", options.volumes)
    if options.idle_volumes:
        cluster.run_command("volume", "create", "unused", "--size", "1M",
                            "--count", options.idle_volumes)
    volumes = [f"v{index}" for index in range(options.volumes)]
    uris = [f"--uri={uri}" for uri in cluster.list_uris()]
    recorder = start_script("recorder.py", record_directory, *volumes, *uris,
                            "--rate", options.rate, "--seed", options.seed)
    servers = cluster.list_nodes("storage")
    monitor = start_script("monitor.py", record_directory,
                           *(cluster.nodes[server]["metrics_address"] for server in servers),
                           "--binary", binary_link, "--cluster", cluster.cluster_file)
    run = AuditRun(cluster, record_directory, volumes, recorder, options)
    try:
        run.wait_for_healing()
        if options.upgrade_from:
            upgrade_scenarios.UPGRADES[options.upgrade](run, options.binary)
            run.wait_for_healing()
        for scenario in generate_scenarios(options):
            with run.record_event("scenario", function=scenario.__name__):
                scenario(run)
            run.wait_for_healing()
            run.verify_drained_servers([])
        write_scenarios.read_idle_volumes(run)
        # A move that began after the last status would leave a fourth replica in the stores.
        cluster.run_command("recovery", "set", "recovery.rebalance", "false")
        run.wait_for_healing()
    except AuditError as error:
        traceback.print_exc()
        run.record_failure(f"{error}\n{cluster.run_command('status', check=False)}"
                           f"{cluster.run_command('volume', 'list', check=False)}")
    stop_script(run, recorder)
    stop_script(run, monitor)
    cluster.run_dev("down")
    (record_directory / "fsck.json").write_text(cluster.run_command(
        "fsck", "--json", *map(cluster.get_data_directory, servers), check=False))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__,
                                     formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("binary", type=lambda path: Path(path).resolve())
    parser.add_argument("directory", type=lambda path: Path(path).resolve(),
                        help="a new directory for the cluster and the record")
    parser.add_argument("--scenario", action="append", choices=SCENARIOS, help="repeatable")
    parser.add_argument("--upgrade-from", type=lambda path: Path(path).resolve(), metavar="BINARY",
                        help="start with this earlier release, and upgrade under load")
    parser.add_argument("--upgrade", choices=upgrade_scenarios.UPGRADES, default="rolling",
                        help="node by node during faults, or all nodes after a crash")
    parser.add_argument("--plant", choices=REPLACEMENTS,
                        help="this command reports success without its effect; the run must fail")
    parser.add_argument("--seconds", type=float, help="repeat the scenarios in random order")
    parser.add_argument("--seed", type=int, default=1, help="of the faults and requests")
    parser.add_argument("--servers", type=int, default=8,
                        help="at least 6; at most 15 for drain_slow_servers")
    parser.add_argument("--capacity", default="128M", help="of each server")
    parser.add_argument("--volumes", type=int, default=16, help="with recorded clients")
    parser.add_argument("--idle-volumes", type=int, default=0, help="without clients")
    parser.add_argument("--volume-size", default="4M", help="at least 1M")
    parser.add_argument("--rate", type=float, default=1500, help="requests per second")
    parser.add_argument("--outage-seconds", type=float, default=8, help="of long config outages")
    parser.add_argument("--lone-member-seconds", type=float, default=12, help="of run_lone_*")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE",
                        help="a cluster-wide setting")
    parser.add_argument("--skip-timing", action="store_true", help="judge no latency or deadline")
    return parser.parse_args()


def main() -> int:
    options = parse_options()
    enter_namespaces()
    OperatorClient.planted_command = options.plant
    options.directory.mkdir(parents=True)
    record_directory = options.directory / "record"
    record_directory.mkdir()
    record_run(options, record_directory)
    return checker.report_verdicts(record_directory, options.skip_timing)


if __name__ == "__main__":
    sys.exit(main())
