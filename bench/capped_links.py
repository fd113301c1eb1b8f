#!/usr/bin/python3
"""Runs the drill `rack-partition` with each rack behind a rate-limited FIFO link. Needs root.

Usage: capped_links.py CATENA MBIT_PER_SECOND [DRILL_OPTION...]

The limits apply in the drill's private network namespace, to each direction of each rack.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

# The budgets are the defaults, which far exceed the links.
DRILL_OPTIONS = (
    "--servers", "30", "--racks", "6", "--capacity", "64M", "--volumes", "2000",
    "--read-fraction", "0", "--volume-skew", "0", "--block-skew", "0",
    "--baseline", "8s", "--fault", "10s", "--tail", "1s",
    "--set", "recovery.zone_bandwidth=20G", "--set", "recovery.rack_bandwidth=2G",
    "--set", "recovery.server_bandwidth=200M")
# One link carries a sixth of three copies of each write, so the load takes half of it.
WRITES_PER_MBIT = 0.5 * 6 / 3 * 1e6 / 8 / 4096
QUEUE_PACKET_COUNT = 10000


def list_rack_hosts(enter_namespace: list[str], catena: str, directory: Path) -> list[list[str]]:
    output = subprocess.check_output([*enter_namespace, catena, "--cluster",
                                      str(directory / "cluster.toml"), "server", "list", "--json"])
    racks: dict[str, list[str]] = {}
    for server in json.loads(output):
        racks.setdefault(server["rack"], []).append(server["address"].rpartition(":")[0])
    return list(racks.values())


def make_tc_commands(racks: list[list[str]], mbit_per_second: int, packet_count: int) -> str:
    """Limits by source on the way out of the loopback device, and by destination on the way in."""
    commands = ["qdisc add dev lo ingress",
                "filter add dev lo ingress u32 match u32 0 0 action mirred egress redirect dev in0"]
    for device, field in (("lo", "src"), ("in0", "dst")):
        commands.append(f"qdisc add dev {device} root handle 1: htb direct_qlen 100000")
        for number, hosts in enumerate(racks, 1):
            commands += [
                f"class add dev {device} parent 1: classid 1:{number} htb "
                f"rate {mbit_per_second}mbit burst 16k cburst 16k quantum 16384",
                f"qdisc add dev {device} parent 1:{number} pfifo limit {packet_count}",
                *(f"filter add dev {device} parent 1: protocol ip prio 1 u32 "
                  f"match ip {field} {host} flowid 1:{number}" for host in hosts)]
    return "\n".join(commands) + "\n"


def limit_links(drill_pid: int, catena: str, directory: Path, mbit_per_second: int,
                rack_count: int | None = None, packet_count: int = QUEUE_PACKET_COUNT) -> None:
    """Limits the first `rack_count` racks, or all. Each queue holds `packet_count` packets."""
    enter_namespace = ["nsenter", "--net", "--target", str(drill_pid)]
    racks = list_rack_hosts(enter_namespace, catena, directory)[:rack_count]
    subprocess.run([*enter_namespace, "ip", "link", "add", "name", "in0", "up", "txqueuelen",
                    str(QUEUE_PACKET_COUNT), "type", "ifb"], check=True)
    subprocess.run([*enter_namespace, "tc", "-batch", "-"], text=True, check=True,
                   input=make_tc_commands(racks, mbit_per_second, packet_count))


def main() -> int:
    catena, mbit_per_second = sys.argv[1], int(sys.argv[2])
    with tempfile.TemporaryDirectory(dir="/dev/shm") as parent:
        directory = Path(parent) / "cluster"
        with subprocess.Popen([catena, "drill", "rack-partition", *DRILL_OPTIONS, *sys.argv[3:],
                               "--rate", str(WRITES_PER_MBIT * mbit_per_second),
                               "--dir", directory], stdout=subprocess.PIPE, text=True) as drill:
            for line in drill.stdout or ():
                print(line, end="", flush=True)
                if line.startswith("created"):  # The prefill has ended.
                    limit_links(drill.pid, catena, directory, mbit_per_second)
        return drill.returncode


if __name__ == "__main__":
    sys.exit(main())
