#!/usr/bin/env python3
"""Prints one JSON line a second with what this machine did in that second, until it is killed.

Each line has the processors' time by state, the disks' and the network's counters, the run time and
run queue time of each program, and the sums of the nodes' metrics. See docs/drills.md.
"""

import argparse
import contextlib
import json
import os
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TCP_COUNTERS = ("OutSegs", "RetransSegs", "ActiveOpens")
# The index of each counter in /sys/block/*/stat.
DISK_COUNTERS = {"reads": 0, "writes": 4, "write_ms": 7, "busy_ms": 9, "flushes": 15}
MILLISECONDS_PER_TICK = 1000 / os.sysconf("SC_CLK_TCK")

# The name of a counter, an id of its source, and its value since that source started.
Reading = tuple[str, str, float]


def read_cpu_milliseconds() -> dict[str, float]:
    return {state: int(ticks) * MILLISECONDS_PER_TICK
            for state, ticks in zip(CPU_STATES, Path("/proc/stat").read_text().split()[1:])}


def read_host_counters() -> Iterator[Reading]:
    for state, milliseconds in read_cpu_milliseconds().items():
        yield f"cpu.{state}_ms", "", milliseconds
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines()
                     if line.startswith("Tcp:"))
    for name in TCP_COUNTERS:
        yield f"tcp.{name}", "", int(values[names.index(name)])
    for device in Path("/sys/block").glob("*/device"):
        fields = (device.parent / "stat").read_text().split()
        for name, index in DISK_COUNTERS.items():
            yield f"disk.{name}", device.parent.name, int(fields[index])
    for interface in Path("/sys/class/net").glob("*/statistics"):
        for name in ("tx_packets", "tx_bytes", "rx_bytes"):
            yield f"net.{interface.parent.name}.{name}", "", int((interface / name).read_text())


def get_program_name(process: Path) -> str:
    """Returns the name of the executable, with the subcommand if it is `catena`."""
    arguments = (process / "cmdline").read_text(errors="replace").split("\0")
    name = Path(arguments[0]).name or "kernel"
    return f"{name}_{arguments[1]}" if name == "catena" else name


def read_process_counters() -> Iterator[Reading]:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError, ValueError):  # The process has exited.
            program = get_program_name(process)
            fields = (process / "stat").read_text().rpartition(")")[2].split()
            yield f"{program}.user_ms", process.name, int(fields[11]) * MILLISECONDS_PER_TICK
            for thread in (process / "task").iterdir():
                run_ns, queue_ns, run_count = map(int, (thread / "schedstat").read_text().split())
                yield f"{program}.run_ms", thread.name, run_ns / 1e6
                yield f"{program}.queue_ms", thread.name, queue_ns / 1e6
                yield f"{program}.runs", thread.name, run_count


def read_metrics(urls: list[str]) -> Iterator[Reading]:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for url in urls:
        with contextlib.suppress(OSError), opener.open(url, timeout=0.1) as response:
            for line in response.read().decode().splitlines():
                name, _, value = line.rpartition(" ")
                if line[:1] != "#" and name.split("{")[0].endswith(("_total", "_sum", "_count")):
                    yield name, url, float(value) * (1000 if "_seconds_sum" in name else 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("urls", nargs="*", help="the metrics of this machine's nodes")
    urls = parser.parse_args().urls
    previous: dict[tuple[str, str], float] = {}
    while True:
        time.sleep(1 - time.time() % 1)
        sample_time = time.time()
        sums: Counter[str] = Counter()
        for name, source, value in (*read_host_counters(), *read_process_counters(),
                                    *read_metrics(urls)):
            increase = round(value) - round(previous.get((name, source), value))
            previous[name, source] = value
            sums[name] += max(increase, 0)
            if name.endswith(".run_ms"):
                busiest = name.replace("run_ms", "busiest_thread_ms")
                sums[busiest] = max(sums[busiest], increase)
        print(json.dumps({"time": round(sample_time, 2), **+sums}), flush=True)


if __name__ == "__main__":
    main()
