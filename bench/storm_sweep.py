#!/usr/bin/python3
"""Sweeps mass faults in the simulator with capacity, and plots how long latency stays high.

    bench/storm_sweep.py build/catena_storm_sim --plot docs/images/storm-sweep.svg

Each point runs with the default policy and with `recovery.reflex`, and keeps its load on after the
fault. The exit status is 1 if a point of the default policy does not recover by itself.
"""

import argparse
import concurrent.futures
import json
import subprocess
import sys
from typing import Any

import matplotlib.pyplot as plt  # type: ignore[import]

HEAL_TIMEOUT_SECONDS = 40
# The stores are 82% full. Slow processors let few requests saturate the zone, and the hold-downs
# are short, so that the longest fault outlasts them.
ZONE_OPTIONS = [
    "--servers", "30", "--capacity", "16M", "--slowdown", "20",
    "--set", "recovery.replace_delay", "10s", "--set", "recovery.correlated_replace_delay", "15s",
    "--set", "recovery.single_copy_delay", "8s", "--heal-timeout", str(HEAL_TIMEOUT_SECONDS)]
POLICIES: dict[str, list[str]] = {"Default": [], "Reflex": ["--set", "recovery.reflex", "true"]}
LOAD_SHARES = [0.3, 0.6, 0.9]
FAULTS = {
    "30% cut, 0.05 s": ["--fault", "0.05"],
    "30% cut, 0.2 s": ["--fault", "0.2"],
    "30% cut, 0.3 s": ["--fault", "0.3"],
    "30% cut, 0.5 s": ["--fault", "0.5"],
    "30% cut, 1 s": ["--fault", "1"],
    "30% cut, 5 s": ["--fault", "5"],
    "30% cut, 20 s, past the hold-down": ["--fault", "20"],
    "10% cut, 5 s": ["--fault", "5", "--share", "0.1"],
    "60% cut, 5 s": ["--fault", "5", "--share", "0.6"],
    "40% restart, 5 s": ["--fault", "5", "--share", "0.4", "--restart"],
    "30% flap every 2 s for 10 s": ["--fault", "10", "--flap", "2"],
    "30% flap every 0.4 s for 10 s": ["--fault", "10", "--flap", "0.4"],
    "30% cut and a slow server, 5 s": ["--fault", "5", "--slow-server"],
    "30% cut with the leader, 5 s": ["--fault", "5", "--leader"],
}
SATURATED_P99_SECONDS = 0.2

Results = dict[tuple[str, str, float], Any]


def run_simulator(simulator: str, rate: float, options: list[str]) -> Any:
    output = subprocess.check_output([simulator, *ZONE_OPTIONS, "--rate", str(rate), *options])
    return json.loads(output)


def measure_capacity(simulator: str) -> float:
    """Returns the highest rate for each server at which the fault-free zone keeps up."""
    low_rate, high_rate = 0.0, 640.0
    for _ in range(6):
        rate = (low_rate + high_rate) / 2
        result = run_simulator(simulator, rate, ["--share", "0", "--fault", "0.1"])
        if result["baseline_p99"] < SATURATED_P99_SECONDS and result["latency_time"] == 0:
            low_rate = rate
        else:
            high_rate = rate
    return low_rate


def plot_results(results: Results, path: str) -> None:
    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(1, len(POLICIES), sharey=True, figsize=(9, 5), layout="tight",
                                squeeze=False)
    for axis, policy in zip(axes[0], POLICIES):
        rows = [[results[policy, fault, share]["latency_time"] for share in LOAD_SHARES]
                for fault in FAULTS]
        axis.pcolormesh([[HEAL_TIMEOUT_SECONDS if time is None else time for time in row]
                         for row in rows], cmap="OrRd", vmin=0, vmax=HEAL_TIMEOUT_SECONDS * 1.5)
        for row_index, row in enumerate(rows):
            for column_index, time in enumerate(row):
                text = f"over {HEAL_TIMEOUT_SECONDS} s" if time is None else f"{time:.0f} s"
                axis.text(column_index + 0.5, row_index + 0.5, text, ha="center", va="center")
        axis.set_xticks([index + 0.5 for index in range(len(LOAD_SHARES))],
                        [f"{share:.0%}" for share in LOAD_SHARES])
        axis.set_yticks([index + 0.5 for index in range(len(FAULTS))], list(FAULTS))
        axis.set(title=f"{policy} policy", xlabel="Load, as a share of the capacity",
                 ylim=(len(FAULTS), 0))
    figure.suptitle("Time from the end of a fault until the p99 is within 1.5x (simulated)")
    figure.savefig(path, metadata={"Date": None})


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("simulator", help="path of catena_storm_sim")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--capacity-rate", type=float, help="default: measured")
    parser.add_argument("--default-only", action="store_true", help="omit the reflex policy")
    parser.add_argument("--plot", help="path of the SVG file to write")
    arguments = parser.parse_args()
    if arguments.default_only:
        del POLICIES["Reflex"]
    capacity_rate = arguments.capacity_rate or measure_capacity(arguments.simulator)
    print(f"capacity: {capacity_rate} requests per second and server", flush=True)

    def run_point(point: tuple[str, str, float]) -> Any:
        policy, fault, share = point
        result = run_simulator(arguments.simulator, share * capacity_rate,
                               FAULTS[fault] + POLICIES[policy])
        print(json.dumps({"policy": policy, "fault": fault, "load": share, **result}), flush=True)
        return result

    points = [(policy, fault, share)
              for policy in POLICIES for fault in FAULTS for share in LOAD_SHARES]
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        results = dict(zip(points, executor.map(run_point, points)))
    if arguments.plot:
        plot_results(results, arguments.plot)
    return int(any(result["latency_time"] is None or result["heal_time"] is None
                   for (policy, _, _), result in results.items() if policy == "Default"))


if __name__ == "__main__":
    sys.exit(main())
