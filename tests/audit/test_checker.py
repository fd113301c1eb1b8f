"""The checker accepts legal records and rejects each kind of violation."""

import math

import pytest

import checker
import cluster_checks
import config_checks
import history_checks
from linearizability import find_violations
from record import ABANDONED, DISCONNECTED, INVALID_VERSION, SUCCESS, Event, Operation
from sector_codec import SectorCodec


def make_write(version, start_time, end_time, outcome=SUCCESS, connection=0, command="write",
               sector=0):
    return Operation(command, connection, sector, 1, [version], start_time, end_time, outcome)


def make_read(version, start_time, end_time):
    return Operation("read", 9, 0, 1, [version], start_time, end_time, SUCCESS)


FIRST_WRITE = make_write(1, 0, 1)
ABANDONED_WRITE = make_write(2, 2, 3, ABANDONED)
NEXT_CONNECTION_WRITE = make_write(3, 6, 7, connection=1, sector=1)

LEGAL_HISTORIES = {
    "zeroes during the first write": [make_read(0, 0.5, 2)],
    "old, then new during a write": [make_write(2, 2, 9), make_read(1, 3, 4), make_read(2, 5, 6)],
    "new and old by concurrent reads": [make_write(2, 2, 9), make_read(2, 3, 5),
                                        make_read(1, 4, 6)],
    "abandoned write never takes effect": [ABANDONED_WRITE, NEXT_CONNECTION_WRITE,
                                           make_read(1, 8, 9)],
    "abandoned write takes effect before the next connection": [
        ABANDONED_WRITE, make_read(1, 4, 5), NEXT_CONNECTION_WRITE, make_read(2, 8, 9)],
    "failed write takes effect": [make_write(2, 2, 3, "ENOSPC"), make_read(2, 4, 5)],
    "zeroes of a pending trim beside an abandoned write": [
        make_write(2, 2, 3, command="trim"), make_write(3, 4, 5, DISCONNECTED),
        make_write(4, 6, 7, connection=1, sector=1),
        make_write(5, 8, 20, connection=1, command="trim"), make_read(0, 10, 11),
        make_read(3, 9, 12)],
}
ILLEGAL_HISTORIES = {
    "lost write": ([make_write(2, 2, 3), make_read(1, 4, 5)], "stale version=1"),
    "lost first write": ([make_read(0, 2, 3)], "stale version=0"),
    "lost trim": ([make_write(2, 2, 3, command="trim"), make_read(1, 4, 5)], "stale version=1"),
    "new, then old": ([make_write(2, 2, 9), make_read(2, 3, 4), make_read(1, 5, 6)], "stale"),
    "uncommitted write is read and then discarded": (
        [ABANDONED_WRITE, make_read(2, 4, 5), make_read(1, 6, 7)], "stale"),
    "read of a later write": ([make_read(2, 2, 3), make_write(2, 4, 5)], "not written"),
    "corrupt sector": ([make_read(INVALID_VERSION, 2, 3)], "corrupt"),
    "abandoned write overwrites its successor": (
        [ABANDONED_WRITE, make_write(3, 4, 5, connection=1), make_read(2, 6, 7)], "stale"),
    "abandoned write takes effect after the next connection": (
        [ABANDONED_WRITE, NEXT_CONNECTION_WRITE, make_read(1, 8, 9), make_read(2, 10, 11)], "late"),
    "fenced write succeeds": ([NEXT_CONNECTION_WRITE, make_write(2, 8, 9)], "after its fence"),
    "write succeeds after volume attach": (
        [Operation("attach", 1, 0, 0, [], 2, 3, SUCCESS), make_write(2, 4, 5)], "after its fence"),
    "refused write takes effect": (
        [NEXT_CONNECTION_WRITE, make_write(2, 8, 9, "EPERM"), make_read(2, 10, 11)], "not written"),
    "fenced write is acknowledged late": (
        [make_write(2, 2, 20), NEXT_CONNECTION_WRITE, make_read(1, 8, 9)], "stale"),
}


@pytest.mark.parametrize("name", LEGAL_HISTORIES)
def test_legal_history_passes(name):
    assert list(find_violations([FIRST_WRITE, *LEGAL_HISTORIES[name]])) == []


@pytest.mark.parametrize("name", ILLEGAL_HISTORIES)
def test_illegal_history_fails(name):
    operations, expected_text = ILLEGAL_HISTORIES[name]
    [violation] = find_violations([FIRST_WRITE, *operations])
    assert expected_text in violation


def test_codec_rejects_damaged_and_misplaced_sectors():
    codec = SectorCodec("a")
    payload = codec.encode_sector(5, 7)
    assert codec.decode_sector(5, payload) == 7
    assert codec.decode_sector(6, payload) == INVALID_VERSION
    assert SectorCodec("b").decode_sector(5, payload) == INVALID_VERSION
    assert codec.decode_sector(5, payload[:-1] + bytes([payload[-1] ^ 1])) == INVALID_VERSION


@pytest.mark.parametrize("outcome, start_time, has_trims, expected_count", [
    ("ENOSPC", 4, True, 0), ("ENOSPC", 4, False, 1), ("ENOSPC", 6, True, 1), ("EIO", 4, True, 1)])
def test_only_allocating_writes_to_full_servers_may_fail(outcome, start_time, has_trims,
                                                         expected_count):
    history = [make_write(1, 0, 1, command="trim" if has_trims else "write"),
               make_write(2, start_time, start_time + 0.5, outcome)]
    events = [Event("full servers", 3, 5, {"permitted_error": "ENOSPC"})]
    assert len(history_checks.check_volume("v", history, events).unexpected_errors) \
        == expected_count


@pytest.mark.parametrize("node, expected_count", [("gateway-1", 0), ("storage-1", 1)])
def test_only_a_fault_of_a_gateway_may_close_a_connection(node, expected_count):
    history = [FIRST_WRITE, make_write(2, 2, 3, DISCONNECTED)]
    events = [Event("kill", 2, 4, {"nodes": [node]})]
    assert len(history_checks.check_volume("v", history, events).unexpected_errors) \
        == expected_count


def test_reply_of_a_lone_member_fails():
    events = [Event("lone member", 2, 5, {"stalled_volumes": ["v"]})]
    history = [FIRST_WRITE, make_read(1, 3, 4), make_read(1, 3, 6)]
    assert len(history_checks.check_volume("v", history, events).forbidden_replies) == 1
    assert history_checks.check_volume("other", history, events).forbidden_replies == []


def test_stall_of_an_untouched_volume_fails():
    events = [Event("untouched", 2, 9, {"untouched_volumes": ["v"]})]
    history = [FIRST_WRITE, make_read(1, 3, 3.1), make_read(1, 3, 5)]
    assert len(history_checks.check_volume("v", history, events).untouched_stalls) == 1


@pytest.mark.parametrize("end_time, expected_count", [(4.9, 0), (5.1, 1)])
def test_backlog_that_outlasts_the_resume_target_fails(end_time, expected_count):
    events = [Event("resumed", 5, 8, {"untouched_volumes": ["v"], "includes_backlog": True})]
    history = [FIRST_WRITE, make_read(1, 2, end_time)]
    assert len(history_checks.check_volume("v", history, events).untouched_stalls) \
        == expected_count


def test_read_back_must_follow_the_last_write():
    assert history_checks.count_allocated_blocks([FIRST_WRITE, make_read(1, 2, 3)]) == 1
    assert history_checks.count_allocated_blocks([FIRST_WRITE, make_read(1, 0.5, 3)]) is None


def make_final_state(used_bytes=3 * 4096, reserved_bytes=0):
    return {
        "servers": [{"id": name, "rack": "r"} for name in "abc"],
        "volumes": [{"id": 1, "name": "v",
                     "chain": [{"server": name, "state": "full"} for name in "abc"]}],
        "status": {"space": {"used_bytes": used_bytes, "reserved_bytes": reserved_bytes},
                   "recovery": {"zone_bandwidth": 400, "rack_bandwidth": 150,
                                "server_bandwidth": 100}}}


def make_store(server, digest="1", volume_id=1, **fields):
    return {"server": server, "clean": True, "used_blocks": 1,
            "replicas": [{"volume_id": volume_id, "digest": digest}], **fields}


def test_budget_use_sums_servers_and_survives_a_counter_reset():
    samples = [{"server": server, "start_time": time, "end_time": time + 0.01, "bytes": value}
               for server in "ab" for time, value in [(0, 500), (0.4, 560), (0.8, 30)]]
    uses = cluster_checks.measure_budget_use(cluster_checks.list_transfers(samples, "bytes"),
                                             make_final_state())
    assert sorted(use for use, _ in uses) == [0.45, 0.9, 0.9, 1.2]


def test_free_space_is_judged_unless_tenants_fill_the_server():
    samples = [{"server": "a", "start_time": time, "end_time": time, "used_bytes": 75,
                "capacity_bytes": 100} for time in (1, 4)]
    events = [Event("full servers", 3, 5, {"permitted_error": "ENOSPC"})]
    assert cluster_checks.list_free_fractions(samples, events) == [(0.25, "a at 1.000")]


def make_command(start_time, seconds=0.5, exit_status=0, **fields):
    return {"start_time": start_time, "end_time": start_time + seconds, "exit_status": exit_status,
            "error": "", **fields}


def test_leader_latency_is_judged_during_faults_of_storage_servers():
    commands = [make_command(1, 3), make_command(2, exit_status=3), make_command(21, 3)]
    events = [Event("kill", 0, 5, {"nodes": ["storage-1"]}),
              Event("kill", 20, 25, {"nodes": ["etcd-1", "etcd-2"]})]
    assert [latency.seconds for latency in config_checks.list_leader_latencies(commands, events)] \
        == [3, math.inf]


@pytest.mark.parametrize("details, seconds, exit_status, expected_seconds", [
    ({"nodes": ["config-1"]}, 3, 0, [3]), ({"nodes": ["config-1"]}, 1, 3, [1]),
    ({"nodes": ["config-1"]}, 1, 1, [math.inf]), ({"nodes": ["config-1", "config-2"]}, 5, 1, []),
    ({"nodes": ["config-1", "config-2"], "rules": []}, 3, 3, [3])])
def test_replica_latency_is_judged_while_one_replica_is_reachable(details, seconds, exit_status,
                                                                  expected_seconds):
    latencies = config_checks.list_replica_latencies(
        [make_command(1, seconds, exit_status)], [Event("fault", 0, 5, details)],
        {"config-1", "config-2"})
    assert [latency.seconds for latency in latencies] == expected_seconds


@pytest.mark.parametrize("tenant_list, events, expected_count", [
    (make_command(4, indexes=[0]), [], 0), (make_command(4, indexes=[]), [], 1),
    (make_command(1, indexes=[]), [], 0), (make_command(4, exit_status=3, indexes=[]), [], 0),
    (make_command(4, indexes=[]), [Event("config store loss", 2, 3, {})], 0),
    (make_command(4, indexes=[]), [Event("config store loss", 0, 0.5, {})], 1)])
def test_confirmed_list_without_an_acknowledged_tenant_fails(tenant_list, events, expected_count):
    creations = [make_command(1, index=0), make_command(2, exit_status=1, index=1)]
    assert len(list(config_checks.find_lost_tenants(creations, [tenant_list], events))) \
        == expected_count


def test_stale_answer_fails_in_a_period_that_needs_confirmed_reads():
    reads = [make_command(1, exit_status=3), make_command(3, exit_status=3), make_command(4)]
    events = [Event("slow etcd", 2, 5, {"needs_confirmed_reads": True})]
    assert [latency.seconds for latency in config_checks.list_confirmed_latencies(reads, events)] \
        == [math.inf, 0.5]


@pytest.mark.parametrize("is_acknowledged, timed_values, expected_values", [
    (True, [(4, 2)], []), (True, [(4, 1)], [1]), (True, [(2.2, 1)], []), (True, [(1, 0)], [0]),
    (False, [(4, 1), (5, 2)], []), (False, [(4, 2), (5, 1)], [1])])
def test_read_of_an_overwritten_counter_is_outdated(is_acknowledged, timed_values, expected_values):
    writes = [make_command(0, value=1, is_acknowledged=True),
              make_command(2, value=2, is_acknowledged=is_acknowledged)]
    reads = [make_command(time, value=value, is_marked_stale=False) for time, value in timed_values]
    assert [read["value"] for read in config_checks.find_outdated_reads(writes, reads)] \
        == expected_values


@pytest.mark.parametrize("deadlines, expected_count",
                         [((30, 30), 0), ((15, 15), 1), ((15, 30), 1), ((None, None), 1)])
def test_missed_postponed_or_absent_heal_deadline_fails(deadlines, expected_count):
    statuses = [{"start_time": time,
                 "status": {"time": time, "volumes": {"by_copy_count": [0, 0, 1, 5]},
                            "recovery": {"heal_deadline": deadline}}}
                for time, deadline in zip((10, 20), deadlines)]
    missed = list(cluster_checks.find_missed_deadlines(statuses, [Event("heal", 0, 25, {})]))
    assert len(missed) == expected_count


@pytest.mark.parametrize("stores, expected_count", [
    ([make_store("c")], 0), ([], 1), ([make_store("c", digest="2")], 1),
    ([make_store("c"), make_store("d")], 1), ([make_store("c"), make_store("d", volume_id=2)], 1)])
def test_missing_different_or_surplus_replica_fails(stores, expected_count):
    stores = [make_store("a"), make_store("b"), *stores]
    assert len(list(cluster_checks.find_replica_faults(make_final_state(), stores))) \
        == expected_count


@pytest.mark.parametrize("final, fields, expected_count", [
    (make_final_state(), {}, 0), (make_final_state(), {"clean": False}, 1),
    (make_final_state(), {"used_blocks": 2}, 1), (make_final_state(used_bytes=0), {}, 1),
    (make_final_state(reserved_bytes=1), {}, 1)])
def test_leaked_block_or_reservation_fails(final, fields, expected_count):
    stores = [make_store("a"), make_store("b"), make_store("c", **fields)]
    assert len(list(cluster_checks.find_leaks(final, stores, 1))) == expected_count


def test_only_a_later_writer_explains_eperm():
    refused_write = make_write(2, 4, 5, "EPERM", connection=1)
    for other_write, is_explained in [(make_write(3, 4.5, 9, connection=2), True),
                                      (make_write(3, 6, 7, connection=2), False),
                                      (FIRST_WRITE, False)]:
        remaining = history_checks.remove_fenced_writes([refused_write, other_write])
        assert (refused_write not in remaining) == is_explained


@pytest.mark.parametrize("control, onset, expected", [
    (1.1, 1.19, (True, [])), (1.1, 1.21, (True, ["latency onset"])), (0.8, 1, (False, []))])
def test_untouched_latency_is_judged_by_phase_on_a_steady_machine(control, onset, expected):
    verdict = checker.judge_untouched_latency(
        {"latency baseline": [1, 1], "latency control": [control] * 2,
         "latency onset": [onset] * 2, "latency heal": [1] * 1000})
    assert (verdict.is_applicable, verdict.violations) == expected


@pytest.mark.parametrize("usual, longest_baseline, longest, expected", [
    (0.001, 0.05, 0.09, (True, 0)), (0.001, 0.05, 0.11, (True, 1)), (0.02, 0.05, 0.15, (True, 0)),
    (0.001, 0.2, 0.15, (False, 1))])
def test_untouched_write_may_not_wait_for_a_failover(usual, longest_baseline, longest, expected):
    verdict = checker.judge_longest_untouched_write(
        {"baseline": [usual] * 1000 + [longest_baseline], "untouched": [usual, longest]})
    assert (verdict.is_applicable, len(verdict.violations)) == expected


@pytest.mark.parametrize("level, sample_time, events, expected_count", [
    ("ok", 3.1, [], 1), ("ok", 2.9, [], 0), ("ok", 21, [], 0), ("critical", 7, [], 0),
    ("ok", 5.9, [Event("pause", 0, 19, {"nodes": ["gateway-1"]})], 0),
    ("ok", 6.1, [Event("pause", 0, 19, {"nodes": ["gateway-1"]})], 1),
    ("ok", 3.1, [Event("pause", 0, 19, {"nodes": ["storage-1"]})], 1),
    ("ok", 7, [Event("paused clients", 0, 19, {})], 0)])
def test_ok_status_may_not_hide_a_stall(level, sample_time, events, expected_count):
    sample = {"start_time": sample_time, "end_time": sample_time,
              "status": {"summary": {"level": level}}}
    hidden_stalls = history_checks.find_hidden_stalls([make_write(1, 0, 20)], [sample], events)
    assert len(list(hidden_stalls)) == expected_count
