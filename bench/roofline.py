#!/usr/bin/env python3
"""Measures the limits of the disk that bound the figures of compare.py."""

import argparse
import json
import tempfile
from pathlib import Path

from systems import MIB, SERVER_COUNT, run_program

JOBS = f"--numjobs={SERVER_COUNT}"
CASES = {
    "durable 4 KiB write, 1 writer": "--rw=write --bs=4k --sync=dsync",
    "durable 8 KiB write, 3 writers": "--rw=randwrite --bs=8k --sync=dsync --numjobs=3",
    "durable 64 KiB write, 6 writers": f"--rw=randwrite --bs=64k --sync=dsync {JOBS}",
    "durable 256 KiB write, 6 writers": f"--rw=randwrite --bs=256k --sync=dsync {JOBS}",
    "durable 2 MiB write, 6 writers": f"--rw=randwrite --bs=2m --sync=dsync {JOBS}",
    "4 KiB read, 6 x depth 32": f"--rw=randread --bs=4k --iodepth=32 {JOBS}",
    "1 MiB read, 6 x depth 4": f"--rw=randread --bs=1m --iodepth=4 {JOBS}",
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    parser.add_argument("--seconds", type=int, default=3)
    arguments = parser.parse_args()
    print("| Limit | Per second | MiB/s |\n| --- | --- | --- |")
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        fio = ["fio", "--name=job", f"--filename={directory}/file", "--size=4G", "--direct=1",
               "--ioengine=io_uring", "--group_reporting", "--output-format=json"]
        run_program(*fio, "--rw=write", "--bs=4m", "--end_fsync=1")
        for name, options in CASES.items():
            job = json.loads(run_program(*fio, "--time_based", f"--runtime={arguments.seconds}",
                                         *options.split()))["jobs"][0]
            result = job["read" if "read" in name else "write"]
            print(f"| {name} | {result['iops']:,.0f} | {result['bw_bytes'] / MIB:,.0f} |",
                  flush=True)


if __name__ == "__main__":
    main()
