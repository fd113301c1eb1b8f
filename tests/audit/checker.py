#!/usr/bin/python3
"""Check a record directory against the five promises. Exit with 1 if a check fails."""

import argparse
import collections
import concurrent.futures
import functools
import json
import statistics
import sys
from pathlib import Path
from typing import Any, Iterator, NamedTuple

import cluster_checks
import config_checks
import token_checks
from history_checks import VolumeResult, check_volume, find_hidden_stalls
from record import Event, Operation, read_events, read_lines, read_operations

PRINTED_VIOLATION_COUNT = 5
PROCESS_COUNT = 3
# Message headers, checksums and chain changes share the connections with the copied blocks.
NETWORK_BUDGET_LIMIT = 1.02
LATENCY_RATIO_LIMIT = 1.2
# What a crash or a hang may cost even the volumes of the failed server: that time, or that multiple
# of the p99 without a fault.
FAILOVER_SECONDS = 0.1
FAILOVER_P99_FACTOR = 8


class Verdict(NamedTuple):
    check: str
    violations: list[str]
    measurement: str = ""
    is_timing: bool = False
    is_applicable: bool = True


def check_volume_file(events: list[Event], path: Path) -> VolumeResult:
    return check_volume(path.stem, read_operations(path), events)


def collect_latencies(results: dict[str, VolumeResult]) -> dict[str, list[float]]:
    latencies = collections.defaultdict(list)
    for result in results.values():
        for name, values in result.untouched_latencies.items():
            latencies[name] += values
    return {name: values for name, values in latencies.items() if len(values) > 1}


def compute_p99(values: list[float]) -> float:
    return statistics.quantiles(values, n=100)[-1]


def describe_latencies(latencies: dict[str, list[float]]) -> str:
    return "; ".join(f"{name}: {len(values)} writes, p99 {compute_p99(values) * 1000:.1f} ms, "
                     f"longest {max(values) * 1000:.0f} ms" for name, values in latencies.items())


def judge_untouched_latency(latencies: dict[str, list[float]]) -> Verdict:
    """Judge each phase, unless the two periods without a fault already differ by the limit."""
    check = "3: untouched volumes' p99 is at most 1.2x its baseline"
    if "latency baseline" not in latencies:
        return Verdict(check, [], "needs measure_untouched_latency", is_applicable=False)
    ratios = {name: compute_p99(values) / compute_p99(latencies["latency baseline"])
              for name, values in latencies.items() if name.startswith("latency")}
    control_ratio = ratios["latency control"]
    return Verdict(check, [name for name, ratio in ratios.items() if ratio > LATENCY_RATIO_LIMIT],
                   ", ".join(f"{name} {ratio:.2f}x" for name, ratio in ratios.items()),
                   is_timing=True,
                   is_applicable=max(control_ratio, 1 / control_ratio) <= LATENCY_RATIO_LIMIT)


def judge_longest_untouched_write(latencies: dict[str, list[float]]) -> Verdict:
    """Judge the writes during a server's fault, unless those before it already exceed the limit."""
    check = "3: untouched volumes wait for no failover"
    if not {"baseline", "untouched"} <= latencies.keys():
        return Verdict(check, [], "needs fail_one_server", is_applicable=False)
    limit = max(FAILOVER_SECONDS, FAILOVER_P99_FACTOR * compute_p99(latencies["baseline"]))
    return Verdict(check, [f"a write took {seconds * 1000:.0f} ms"
                           for seconds in latencies["untouched"] if seconds > limit],
                   f"limit {limit * 1000:.0f} ms", is_timing=True,
                   is_applicable=max(latencies["baseline"]) <= limit)


def judge_histories(results: dict[str, VolumeResult]) -> Iterator[Verdict]:
    def collect_violations(field: str) -> list[str]:
        return [f"{name}: {violation}" for name, result in results.items()
                for violation in getattr(result, field)]

    counts = sum((result.outcome_counts for result in results.values()), collections.Counter())
    request_count = sum(count for key, count in counts.items() if not key.startswith("connect"))
    yield Verdict("1, 2: every read is linearizable", collect_violations("wrong_reads"),
                  f"{request_count} requests, {dict(sorted(counts.items()))}")
    yield Verdict("1: every volume was read back",
                  [name for name, result in results.items() if result.allocated_blocks is None]
                  if results else ["the record has no volume"])
    yield Verdict("2: a lone old or empty disk answers nothing",
                  collect_violations("forbidden_replies"))
    longest_seconds = max((result.longest_seconds for result in results.values()), default=0)
    yield Verdict("3: no fault fails a request", collect_violations("unexpected_errors"),
                  f"longest request {longest_seconds:.1f} s")
    latencies = collect_latencies(results)
    yield Verdict("3: untouched volumes do not stall", collect_violations("untouched_stalls"),
                  describe_latencies(latencies), is_timing=True)
    yield judge_longest_untouched_write(latencies)
    yield judge_untouched_latency(latencies)


def judge_budget(check: str, transfers: list[cluster_checks.Transfer], final: Any,
                 limit: float) -> Verdict:
    uses = cluster_checks.measure_budget_use(transfers, final)
    return Verdict(check, [text for use, text in uses if use > limit],
                   max(uses)[1] if uses else "no traffic", is_timing=True)


def judge_latencies(check: str, latencies: list[config_checks.Latency]) -> Verdict:
    longest_seconds = max((latency.seconds for latency in latencies), default=0)
    return Verdict(check, [str(latency) for latency in latencies
                           if latency.seconds > config_checks.LATENCY_LIMIT_SECONDS],
                   f"{len(latencies)} requests, longest {longest_seconds:.2f} s", is_timing=True)


def judge_counter(directory: Path) -> Verdict:
    writes, reads = ([entry for path in directory.glob(f"counter_{kind}.jsonl")
                      for entry in read_lines(path)] for kind in ("writes", "reads"))
    outdated = list(config_checks.find_outdated_reads(writes, reads))
    return Verdict("4: an answer that is not marked as stale is current",
                   [str(read) for read in outdated if not read["is_marked_stale"]]
                   + [str(read) for read in reads
                      if read["is_marked_stale"] and not read["accepts_stale"]],
                   f"{sum(not read['is_marked_stale'] for read in reads)} unmarked answers; "
                   f"{len(outdated)} of {len(reads)} answers were out of date")


def judge_config_service(directory: Path, statuses: list[Any], events: list[Event],
                         final: Any) -> Iterator[Verdict]:
    creations = list(read_lines(directory / "tenant_creations.jsonl"))
    tenant_lists = list(read_lines(directory / "tenant_lists.jsonl"))
    replicas = {replica["id"] for replica in final["status"]["config"]["replicas"]}
    reads = statuses + tenant_lists
    yield judge_latencies("4: the config leader answers within 2 s",
                          config_checks.list_leader_latencies(reads + creations, events))
    yield judge_latencies("4: any reachable config replica answers within 2 s",
                          config_checks.list_replica_latencies(reads, events, replicas))
    yield judge_latencies("4: a slow or cut-off etcd member leaves reads confirmed",
                          config_checks.list_confirmed_latencies(reads, events))
    yield judge_counter(directory)
    yield Verdict("4: a confirmed answer includes every acknowledged change",
                  list(config_checks.find_lost_tenants(creations, tenant_lists, events)),
                  f"{len(creations)} changes, {len(tenant_lists)} lists")


def judge_tokens(directory: Path, events: list[Event]) -> Verdict:
    tokens, requests = ([entry for path in directory.glob(name) for entry in read_lines(path)]
                        for name in ("tokens.jsonl", "token_requests.jsonl"))
    statuses = collections.Counter(request["status"] for request in requests)
    return Verdict("a token has exactly its rights, from its creation to its revocation",
                   list(token_checks.find_violations(tokens, requests, events)),
                   f"{len(tokens)} tokens, statuses {dict(sorted(statuses.items()))}",
                   is_applicable=bool(requests))


def judge_samples(directory: Path, events: list[Event], final: Any,
                  long_requests: list[Operation]) -> Iterator[Verdict]:
    metrics = list(read_lines(directory / "metrics.jsonl"))
    statuses = list(read_lines(directory / "statuses.jsonl"))
    for direction in ("sent", "received"):
        transfers = cluster_checks.list_transfers(metrics, f"recovery_{direction}_bytes_total")
        yield judge_budget(f"4: {direction} recovery bytes are within budget", transfers, final, 1)
    yield judge_budget("4: recovery bytes on the network are within budget",
                       cluster_checks.list_network_transfers(events), final, NETWORK_BUDGET_LIMIT)
    fractions = cluster_checks.list_free_fractions(metrics, events)
    yield Verdict("4: every server keeps 5% free",
                  [f"{free:.1%} free on {text}" for free, text in fractions
                   if free < cluster_checks.MINIMUM_FREE_FRACTION],
                  f"lowest {min(fractions)[0]:.1%}")
    yield from judge_config_service(directory, statuses, events, final)
    yield Verdict("the status is never ok while a request is overdue",
                  list(find_hidden_stalls(long_requests, statuses, events)),
                  f"{len(long_requests)} overdue requests", is_timing=True)
    heals = [event.details["healed_time"] - event.start_time
             for event in events if event.name == "heal"]
    yield Verdict("5: healing meets its deadline",
                  list(cluster_checks.find_missed_deadlines(statuses, events)),
                  f"{len(heals)} heals, longest {max(heals, default=0):.1f} s", is_timing=True)


def judge_record(directory: Path) -> Iterator[Verdict]:
    events = read_events(directory)
    faults = collections.Counter(event.name for event in events if "nodes" in event.details)
    moves = collections.Counter(event.details["kind"] for event in events
                                if event.details.get("has_change_started"))
    yield Verdict("the run completed and no node crashed",
                  [f"{event.start_time:.3f}: {event.details['message']}"
                   for event in events if event.name == "failure"],
                  f"{faults.total()} faults, {dict(faults.most_common())}; "
                  f"during moves: {dict(moves)}")
    paths = sorted((directory / "volumes").iterdir())
    with concurrent.futures.ProcessPoolExecutor(PROCESS_COUNT) as executor:
        results = dict(zip((path.stem for path in paths),
                           executor.map(functools.partial(check_volume_file, events), paths)))
    yield from judge_histories(results)
    final = json.loads((directory / "final.json").read_text())
    yield from judge_samples(directory, events, final, [
        request for result in results.values() for request in result.long_requests])
    yield judge_tokens(directory, events)
    stores = [store for path in directory.glob("fsck*.json")
              for store in json.loads(path.read_text() or "[]")]
    yield Verdict("1, 5: every volume has three equal copies",
                  list(cluster_checks.find_replica_faults(final, stores)), f"{len(stores)} stores")
    allocated_blocks = sum(result.allocated_blocks or 0 for result in results.values())
    yield Verdict("5: no space leaks",
                  list(cluster_checks.find_leaks(final, stores, allocated_blocks)),
                  f"{allocated_blocks} blocks with data")


def report_verdicts(directory: Path, skip_timing: bool) -> int:
    """Print every verdict and return the exit status."""
    has_failed = False
    for verdict in judge_record(directory):
        is_skipped = skip_timing and verdict.is_timing
        label = "SKIP" if is_skipped else "FAIL" if verdict.violations else "PASS"
        if not verdict.is_applicable:
            label = "NOT APPLICABLE"
        has_failed |= label == "FAIL"
        print(label, verdict.check, f"({verdict.measurement})" if verdict.measurement else "",
              flush=True)
        if verdict.violations:
            print(f"  {len(verdict.violations)} violations",
                  *verdict.violations[:PRINTED_VIOLATION_COUNT], sep="\n  ")
    return int(has_failed)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_directory", type=Path)
    parser.add_argument("--skip-timing", action="store_true", help="judge no latency or deadline")
    options = parser.parse_args()
    return report_verdicts(options.record_directory, options.skip_timing)


if __name__ == "__main__":
    sys.exit(main())
