#!/usr/bin/env python3
"""Times operations other than steady I/O on a new local cluster, and its idle footprint."""

import argparse
import os
import re
import tempfile
import time
from pathlib import Path

from systems import MIB, CatenaCluster, get_cpu_seconds, run_program, start_catena

IMAGE_SIZE_MIB = 512
MANY_VOLUME_COUNT = 60_000
SCATTERED_BLOCK_COUNT = 20_000
IDLE_SECONDS = 5
TIB = 1 << 40
GIB = 1 << 30


def print_row(name: str, value: str) -> None:
    print(f"| {name} | {value} |", flush=True)


def time_program(name: str, *arguments: object) -> None:
    start = time.monotonic()
    run_program(*arguments)
    print_row(name, f"{time.monotonic() - start:.3f} s")


def time_trim(name: str, uri: str) -> None:
    time_program(f"Trim {name}, in 1 GiB requests", "qemu-io", "-f", "raw", "-d", "unmap",
                 *(f"-cdiscard {offset} {GIB}" for offset in range(0, TIB, GIB)), uri)


def get_volume_uri(cluster: CatenaCluster, name: str) -> str:
    return cluster.get_system().uris[0].replace("?", f"/{name}?")


def measure_idle_servers(cluster: CatenaCluster) -> None:
    pids = cluster.get_system().server_pids
    cpu_seconds = -get_cpu_seconds(pids)
    time.sleep(IDLE_SECONDS)
    cpu_seconds += get_cpu_seconds(pids)
    print_row("Idle server, share of a core", f"{cpu_seconds / IDLE_SECONDS / len(pids):.2%}")
    sizes = [re.findall(r"^(Rss|Pss): +(\d+)", Path(f"/proc/{pid}/smaps_rollup").read_text(), re.M)
             for pid in pids]
    for name, size in sizes[0]:
        print_row(f"Idle server, {name.upper()}", f"{int(size) / 1024:.1f} MiB")


def measure_images(cluster: CatenaCluster, image: Path) -> None:
    with image.open("wb") as file:
        for _ in range(IMAGE_SIZE_MIB):
            file.write(os.urandom(MIB))
    cluster.run("volume", "create", "thin", "--size", TIB)
    cluster.run("volume", "create", "image", "--size", f"{IMAGE_SIZE_MIB}M")
    thin, copy = (get_volume_uri(cluster, name) for name in ("thin", "image"))
    size = f"{IMAGE_SIZE_MIB} MiB"
    time_program(f"`qemu-img convert` {size} in",
                 "qemu-img", "convert", "-n", "-O", "raw", image, copy)
    time_program(f"`nbdcopy` {size} out", "nbdcopy", copy, "null:")
    time_program(f"`nbdcopy` {size} in", "nbdcopy", image, thin)
    time_program(f"`nbdinfo --map` of 1 TiB with {size} written", "nbdinfo", "--map", thin)
    time_trim(f"1 TiB with {size} written", thin)
    # After the copies, because a small request slows large ones for up to two seconds.
    time_program("`qemu-io`: open an idle volume and write 4 KiB",
                 "qemu-io", "-f", "raw", "-c", "write 0 4k", copy)


def measure_fragmented_volume(cluster: CatenaCluster) -> None:
    cluster.run("volume", "create", "fragmented", "--size", TIB)
    uri = get_volume_uri(cluster, "fragmented")
    run_program("fio", "--name=job", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite", "--bs=4k",
                "--iodepth=32", "--norandommap", f"--size={TIB}",
                f"--number_ios={SCATTERED_BLOCK_COUNT}")
    name = f"1 TiB with {SCATTERED_BLOCK_COUNT:,} scattered blocks"
    time_program(f"`nbdinfo --map` of {name}", "nbdinfo", "--map", uri)
    time_program(f"`qemu-img map` of {name}", "qemu-img", "map", "-f", "raw", "--output=json", uri)
    time_trim(name, uri)


def measure_many_volumes(cluster: CatenaCluster) -> None:
    command = (cluster.binary, "--cluster", cluster.directory / "cluster.toml", "volume")
    volumes = ("many", "--count", MANY_VOLUME_COUNT)
    name = f"{MANY_VOLUME_COUNT:,} volumes"
    time_program(f"Create {name} on 60 servers", *command, "create", *volumes, "--size", "1G")
    time_program(f"List {name}", *command, "list")
    time_program(f"Delete {name}", *command, "delete", *volumes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path("/var/tmp"))
    with tempfile.TemporaryDirectory(dir=parser.parse_args().directory) as directory:
        print("| Operation | Result |\n| --- | --- |")
        with start_catena(Path(directory) / "cluster") as cluster:
            measure_idle_servers(cluster)
            measure_images(cluster, Path(directory) / "image")
            measure_fragmented_volume(cluster)
        settings = ["servers=60", "capacity=64G"]  # Too large to preallocate, so it is sparse.
        with start_catena(Path(directory) / "large", settings=settings) as cluster:
            measure_many_volumes(cluster)


if __name__ == "__main__":
    main()
