"""Starts the systems under comparison and runs one workload on them."""

import contextlib
import ctypes
import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

MIB = 1 << 20
SERVER_COUNT = 6
VOLUME_COUNT = 8
VOLUME_SIZE_MIB = 128
SERVER_CAPACITY_MIB = 2048
VOLUME_NAMES = tuple(f"volume{index}" for index in range(VOLUME_COUNT))
DEFAULT_BINARY = Path(__file__).resolve().parents[1] / "build" / "catena"


@dataclass(frozen=True)
class Workload:
    """A closed loop at `depth` per volume, or with a `rate` an open loop."""
    volumes: Sequence[str] = VOLUME_NAMES
    depth: int = 32
    sizes: str = "4k"
    read_fraction: float = 0
    trim_fraction: float = 0
    skew: float = 0
    is_sequential: bool = False
    rate: float = 0
    burst: int = 1
    warmup_seconds: float = 0.5


@dataclass(frozen=True)
class Measurement:
    per_second: float
    mib_per_second: float
    p50_us: float
    p99_us: float
    p999_us: float
    max_us: float
    server_cpu_us: float  # Per request, summed over the storage processes.


def run_program(*arguments: object, **options: Any) -> str:
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True,
                            text=True, **options)
    if result.returncode != 0:
        raise RuntimeError(f"{result.args} exited with {result.returncode}: {result.stderr}")
    return str(result.stdout)


def run_json(*arguments: object) -> Any:
    return json.loads(run_program(*arguments, "--json"))


def enter_private_network() -> None:
    """Moves this process and its later children into a new network namespace."""
    clone_newnet = 0x40000000
    if ctypes.CDLL(None, use_errno=True).unshare(clone_newnet) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    run_program("ip", "link", "set", "lo", "up")


def get_cpu_seconds(pids: Sequence[int]) -> float:
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


class NbdLoad:
    """A running `catena bench`. The constructor returns once the measurement has begun."""

    def __init__(self, uris: Sequence[str], workload: Workload, seconds: float,
                 *arguments: str) -> None:
        options = {"depth": workload.depth, "sizes": workload.sizes, "rate": workload.rate,
                   "read-fraction": workload.read_fraction, "block-skew": workload.skew,
                   "trim-fraction": workload.trim_fraction, "volume-skew": workload.skew,
                   "burst": workload.burst, "threads": 4, "duration": f"{seconds}s",
                   "warmup": f"{workload.warmup_seconds}s"}
        self.process = subprocess.Popen(
            [str(DEFAULT_BINARY), "bench", *workload.volumes, "--json", *arguments,
             *(f"--uri={uri}" for uri in uris),
             *(f"--{name}={value}" for name, value in options.items()),
             *(["--sequential"] if workload.is_sequential else [])],
            stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.wait_for_line("load started")

    def wait_for_line(self, expected: str) -> None:
        assert self.process.stderr is not None
        line = ""
        for line in self.process.stderr:
            if line.strip() == expected:
                return
        raise RuntimeError(f"catena bench failed: {line.strip()}")

    def wait_for_report(self) -> dict[str, Any]:
        output, errors = self.process.communicate()
        if self.process.returncode != 0:
            raise RuntimeError(f"catena bench failed: {errors.strip()}")
        report: dict[str, Any] = json.loads(output)
        return report


@dataclass
class NbdSystem:
    """Volumes that `catena bench` drives, verifying every read."""
    uris: Sequence[str]
    server_pids: Sequence[int]

    def prefill(self) -> None:
        NbdLoad(self.uris, Workload(), 0.1, "--prefill").wait_for_report()

    def measure(self, workload: Workload, seconds: float) -> Measurement:
        load = NbdLoad(self.uris, workload, seconds)
        cpu_seconds = -get_cpu_seconds(self.server_pids)
        load.wait_for_line("load stopped")
        cpu_seconds += get_cpu_seconds(self.server_pids)
        report = load.wait_for_report()
        if report["no_space_errors"]:
            raise RuntimeError(f"{report['no_space_errors']} writes failed with ENOSPC")
        total = report["total"]["all"]
        count = total.pop("count")
        return Measurement(**total, server_cpu_us=cpu_seconds * 1e6 / count)


@dataclass
class FioSystem:
    """Volumes that a native fio engine drives, in a closed loop with one request size."""
    engine_options: Sequence[str]
    volume_option: str
    server_pids: Sequence[int]
    environment: dict[str, str]
    write_options: Sequence[str] = ()  # What the engine needs for durable writes.

    def run_fio(self, volumes: Sequence[str], *options: str) -> dict[str, Any]:
        output = run_program(
            "fio", "--output-format=json", "--group_reporting", "--lat_percentiles=1",
            "--percentile_list=50:99:99.9", "--norandommap", "--randrepeat=0",
            *self.engine_options, *options,
            *(word for name in volumes
              for word in (f"--name={name}", f"--{self.volume_option}={name}")),
            env={**os.environ, **self.environment})
        job: dict[str, Any] = json.loads(output[output.index("{"):])["jobs"][0]
        return job

    def prefill(self) -> None:
        self.run_fio(VOLUME_NAMES, "--rw=write", "--bs=1m", "--iodepth=4", *self.write_options)

    def measure(self, workload: Workload, seconds: float) -> Measurement:
        direction = "read" if workload.read_fraction else "write"
        cpu_seconds = -get_cpu_seconds(self.server_pids)
        result = self.run_fio(
            workload.volumes, f"--rw={'' if workload.is_sequential else 'rand'}{direction}",
            f"--bs={workload.sizes}", f"--iodepth={workload.depth}", "--time_based",
            f"--runtime={round(seconds * 1000)}ms",
            f"--random_distribution={f'zipf:{workload.skew}' if workload.skew else 'random'}",
            *(self.write_options if direction == "write" else ()))[direction]
        cpu_seconds += get_cpu_seconds(self.server_pids)
        latency = result["lat_ns"]
        p50, p99, p999 = (value / 1000 for value in latency["percentile"].values())
        return Measurement(result["iops"], result["bw_bytes"] / MIB, p50, p99, p999,
                           latency["max"] / 1000, cpu_seconds * 1e6 / result["total_ios"])


System = NbdSystem | FioSystem


class CatenaCluster:
    """A local cluster with the benchmark's volumes."""

    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory

    def run(self, *arguments: object) -> str:
        return run_program(self.binary, "--cluster", self.directory / "cluster.toml", *arguments)

    def run_dev(self, command: str, *arguments: object, **options: Any) -> str:
        return run_program(self.binary, "dev", command, "--dir", self.directory, *arguments,
                           **options)

    def list_nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in json.loads(self.run_dev("ps", "--json")) if node["role"] == role]

    def get_system(self) -> NbdSystem:
        return NbdSystem([f"nbd+unix://?socket={node['nbd_socket']}"
                          for node in self.list_nodes("gateway")],
                         [node["pid"] for node in self.list_nodes("storage")])


@contextlib.contextmanager
def start_catena(directory: Path, binary: Path = DEFAULT_BINARY,
                 settings: Sequence[str] = ()) -> Iterator[CatenaCluster]:
    """`settings` are KEY=VALUE pairs; `servers`, `capacity` and `gateways` are options of `dev up`,
    and keys in upper case are environment variables of the nodes."""
    values = {"capacity": f"{SERVER_CAPACITY_MIB}M", "gateways": str(VOLUME_COUNT),
              "servers": str(SERVER_COUNT), **dict(item.split("=", 1) for item in settings)}
    cluster = CatenaCluster(binary, directory)
    environment = {key: values.pop(key) for key in list(values) if key.isupper()}
    try:
        cluster.run_dev("up", *(f"--{key}={values.pop(key)}"
                                for key in ("servers", "capacity", "gateways")),
                        *(f"--set={key}={value}" for key, value in values.items()),
                        env={**os.environ, **environment})
        cluster.run("volume", "create", "volume", "--size", f"{VOLUME_SIZE_MIB}M",
                    "--count", VOLUME_COUNT)
        yield cluster
    finally:
        with contextlib.suppress(RuntimeError):
            cluster.run_dev("down")


@contextlib.contextmanager
def start_nbdkit(directory: Path) -> Iterator[NbdSystem]:
    """One durable copy: `catena bench` sets FUA on every write."""
    images = directory / "images"
    images.mkdir(parents=True)
    for name in VOLUME_NAMES:
        (images / name).write_bytes(bytes(VOLUME_SIZE_MIB * MIB))
    socket, pid_file = directory / "socket", directory / "pid"
    with subprocess.Popen(["nbdkit", "--foreground", "--unix", socket, "--pidfile", pid_file,
                           "file", f"dir={images}"]) as server:
        try:
            while not pid_file.exists() and server.poll() is None:
                time.sleep(0.05)
            yield NbdSystem([f"nbd+unix://?socket={socket}"], [server.pid])
        finally:
            server.kill()


def create_disk_files(directory: Path) -> FioSystem:
    """The same workloads on plain files: one durable copy, without a server."""
    directory.mkdir(parents=True)
    return FioSystem(["--ioengine=io_uring", "--direct=1", f"--directory={directory}",
                      f"--size={VOLUME_SIZE_MIB}m"], "filename", [], {}, ["--sync=dsync"])


@contextlib.contextmanager
def start_ceph(directory: Path) -> Iterator[FioSystem]:
    script = Path(__file__).with_name("ceph-cluster.sh")
    run_program(script, "up", directory, SERVER_COUNT,
                env={**os.environ, "IMAGE_COUNT": str(VOLUME_COUNT),
                     "IMAGE_SIZE_MIB": str(VOLUME_SIZE_MIB),
                     "OSD_SIZE_MIB": str(SERVER_CAPACITY_MIB)})
    try:
        yield FioSystem(["--ioengine=rbd", "--clientname=admin", "--pool=rbd"], "rbdname",
                        [int(path.read_text()) for path in directory.glob("run/osd.*.pid")],
                        {"CEPH_CONF": str(directory / "ceph.conf")})
    finally:
        run_program(script, "down", directory)


@contextlib.contextmanager
def export_ceph_images(directory: Path, names: Sequence[str]) -> Iterator[dict[str, str]]:
    """Serves each image through QEMU's librbd driver, and yields the URIs for `catena bench`."""
    with contextlib.ExitStack() as stack:
        for name in names:
            pid_file = directory / f"{name}.pid"
            run_program("qemu-nbd", "--fork", "--persistent", "--format=raw", "--cache=none",
                        "--discard=unmap", f"--export-name={name}", f"--pid-file={pid_file}",
                        f"--socket={directory / name}.sock",
                        f"rbd:rbd/{name}:conf={directory / 'ceph.conf'}")
            stack.callback(os.kill, int(pid_file.read_text()), signal.SIGKILL)
        yield {name: f"nbd+unix://?socket={directory / name}.sock" for name in names}
