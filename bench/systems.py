"""Starts the systems under comparison and runs one workload on them."""

import contextlib
import ctypes
import itertools
import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

MIB = 1 << 20
SERVER_COUNT = 6
VOLUME_COUNT = 8
VOLUME_SIZE_MIB = 128
SERVER_CAPACITY_MIB = 2048
MAP_MEMORY_MIB_PER_TIB = 600
VOLUME_NAMES = tuple(f"volume{index}" for index in range(VOLUME_COUNT))
DEFAULT_BINARY = Path(__file__).resolve().parents[1] / "build" / "catena"


@dataclass(frozen=True)
class Condition:
    """The data that a system holds while it is measured."""
    server_count: int = SERVER_COUNT
    volume_count: int = VOLUME_COUNT
    volume_size_mib: int = VOLUME_SIZE_MIB
    capacity_mib: int = SERVER_CAPACITY_MIB
    is_aged: bool = False  # Every block is overwritten once, in random order.
    settings: tuple[str, ...] = ()  # Of Catena.
    is_encrypted: bool = False  # Between nodes: TLS for Catena, and the secure mode for Ceph.

    def list_volumes(self) -> tuple[str, ...]:
        return VOLUME_NAMES[:self.volume_count]


def make_aged_condition(volume_size_mib: int) -> Condition:
    """Aged volumes that fill three servers to 85%, with a full server's share of map memory."""
    stored_mib = VOLUME_COUNT * volume_size_mib
    map_memory_kib = stored_mib * MAP_MEMORY_MIB_PER_TIB // 1024
    return Condition(3, VOLUME_COUNT, volume_size_mib, round(stored_mib / 0.85), True,
                     (f"storage.map_memory={map_memory_kib}K", "recovery.rebalance=false"))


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

    def restrict_volumes(self, volumes: Sequence[str]) -> "Workload":
        """Keeps only `volumes`, with the same number of requests in flight in total."""
        kept = [name for name in self.volumes if name in volumes]
        return replace(self, volumes=kept, depth=self.depth * len(self.volumes) // len(kept))


@dataclass(frozen=True)
class Measurement:
    per_second: float
    mib_per_second: float
    p50_us: float
    p99_us: float
    p999_us: float
    max_us: float
    server_cpu_us: float = 0  # Per request, summed over the storage processes.
    disk_read_ratio: float = 0  # Bytes that those processes read per byte of the requests.
    disk_write_ratio: float = 0
    server_memory_mib: float = 0  # Resident at the end, summed over those processes.
    recovery_ms: float = 0  # From the return of a failed server until there are three copies.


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


def get_disk_bytes(pids: Sequence[int], counter: str) -> int:
    """`counter` is read_bytes or write_bytes."""
    return sum(int(Path(f"/proc/{pid}/io").read_text().split(f"\n{counter}:")[1].split()[0])
               for pid in pids)


def get_resident_mib(pids: Sequence[int]) -> float:
    page_count = sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids)
    return page_count * os.sysconf("SC_PAGE_SIZE") / MIB


class ResourceMeter:
    """What processes use between the construction and `stop`."""

    def __init__(self, pids: Sequence[int]) -> None:
        self.pids = pids
        self.totals = self.read_counters()

    def read_counters(self) -> list[float]:
        return [get_cpu_seconds(self.pids), get_disk_bytes(self.pids, "read_bytes"),
                get_disk_bytes(self.pids, "write_bytes")]

    def stop(self) -> None:
        self.totals = [end - start for start, end in zip(self.totals, self.read_counters())]

    def divide_totals(self, request_count: int, byte_count: float) -> dict[str, float]:
        cpu_seconds, read_bytes, written_bytes = self.totals
        return {"server_cpu_us": cpu_seconds * 1e6 / request_count,
                "disk_read_ratio": read_bytes / byte_count,
                "disk_write_ratio": written_bytes / byte_count,
                "server_memory_mib": get_resident_mib(self.pids)}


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

    def wait_for_measurement(self, meter: ResourceMeter | None = None) -> Measurement:
        report = self.wait_for_report()
        if report["no_space_errors"]:
            raise RuntimeError(f"{report['no_space_errors']} writes failed with ENOSPC")
        total = report["total"]["all"]
        count = total.pop("count")
        byte_count = count * total["mib_per_second"] * MIB / total["per_second"]
        return Measurement(**total, **(meter.divide_totals(count, byte_count) if meter else {}))


@dataclass
class ReplicatedServers:
    """What a fault needs to know about the storage processes of Catena or Ceph."""
    pids: list[int]
    restart: Callable[[int], int]  # From the index of a killed server to its new pid.
    has_three_copies: Callable[[], bool]

    def __post_init__(self) -> None:
        self.fault_targets = itertools.cycle(range(len(self.pids)))


@dataclass
class NbdSystem:
    """Volumes that `catena bench` drives, verifying every read."""
    uris: Sequence[str]
    server_pids: Sequence[int]
    volumes: Sequence[str] = VOLUME_NAMES
    cluster: "CatenaCluster | None" = None
    servers: ReplicatedServers | None = None

    def run_pass(self, option: str) -> None:
        workload = Workload(self.volumes, read_fraction=1, warmup_seconds=0)
        NbdLoad(self.uris, workload, 0.1, option, "--skip-read-back").wait_for_report()

    def prefill(self) -> None:
        self.run_pass("--prefill")

    def age(self) -> None:
        self.run_pass("--age")

    def measure(self, workload: Workload, seconds: float) -> Measurement:
        load = NbdLoad(self.uris, workload.restrict_volumes(self.volumes), seconds)
        meter = ResourceMeter(self.server_pids)
        load.wait_for_line("load stopped")
        meter.stop()
        return load.wait_for_measurement(meter)


@dataclass
class FioSystem:
    """Volumes that a native fio engine drives, in a closed loop with one request size."""
    engine_options: Sequence[str]
    volume_option: str
    server_pids: Sequence[int]
    environment: dict[str, str]
    write_options: Sequence[str] = ()  # What the engine needs for durable writes.
    volumes: Sequence[str] = VOLUME_NAMES
    # For open loops, which fio does not time from the scheduled arrival.
    export: Callable[[], contextlib.AbstractContextManager[NbdSystem]] | None = None

    def run_fio(self, volumes: Sequence[str], *options: str) -> dict[str, Any]:
        output = run_program(
            "fio", "--output-format=json", "--group_reporting", "--lat_percentiles=1",
            "--percentile_list=50:99:99.9", "--randrepeat=0",
            *self.engine_options, *options,
            *(word for name in volumes
              for word in (f"--name={name}", f"--{self.volume_option}={name}")),
            env={**os.environ, **self.environment})
        job: dict[str, Any] = json.loads(output[output.index("{"):])["jobs"][0]
        return job

    def prefill(self) -> None:
        self.run_fio(self.volumes, "--rw=write", "--bs=1m", "--iodepth=4", *self.write_options)

    def age(self) -> None:
        self.run_fio(self.volumes, "--rw=randwrite", "--iodepth=256", *self.write_options)

    def measure(self, workload: Workload, seconds: float) -> Measurement:
        workload = workload.restrict_volumes(self.volumes)
        direction = "read" if workload.read_fraction else "write"
        meter = ResourceMeter(self.server_pids)
        result = self.run_fio(
            workload.volumes, f"--rw={'' if workload.is_sequential else 'rand'}{direction}",
            f"--bs={workload.sizes}", f"--iodepth={workload.depth}", "--time_based",
            "--norandommap",
            f"--runtime={round(seconds * 1000)}ms",
            f"--random_distribution={f'zipf:{workload.skew}' if workload.skew else 'random'}",
            *(self.write_options if direction == "write" else ()))[direction]
        meter.stop()
        latency = result["lat_ns"]
        p50, p99, p999 = (value / 1000 for value in latency["percentile"].values())
        return Measurement(result["iops"], result["bw_bytes"] / MIB, p50, p99, p999,
                           latency["max"] / 1000,
                           **meter.divide_totals(result["total_ios"], result["io_bytes"]))


System = NbdSystem | FioSystem


class CatenaCluster:
    """A local cluster with the benchmark's volumes."""

    def __init__(self, binary: Path, directory: Path,
                 condition: Condition = Condition()) -> None:
        self.binary = binary
        self.condition = condition
        self.directory = directory

    def run(self, *arguments: object) -> str:
        return run_program(self.binary, "--cluster", self.directory / "cluster.toml", *arguments)

    def run_dev(self, command: str, *arguments: object, **options: Any) -> str:
        return run_program(self.binary, "dev", command, "--dir", self.directory, *arguments,
                           **options)

    def list_nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in json.loads(self.run_dev("ps", "--json")) if node["role"] == role]

    def restart_server(self, server_id: str) -> int:
        """Returns the new pid."""
        self.run_dev("start", server_id)
        return next(int(node["pid"]) for node in self.list_nodes("storage")
                    if node["id"] == server_id)

    def has_three_copies(self) -> bool:
        volume_counts = json.loads(self.run("status", "--json"))["volumes"]
        return int(volume_counts["healthy"]) == self.condition.volume_count

    def get_system(self) -> NbdSystem:
        nodes = [node for node in self.list_nodes("storage") if node.get("pid")]
        servers = ReplicatedServers([node["pid"] for node in nodes],
                                    lambda index: self.restart_server(nodes[index]["id"]),
                                    self.has_three_copies)
        return NbdSystem([f"nbd+unix://?socket={node['nbd_socket']}"
                          for node in self.list_nodes("gateway")],
                         servers.pids, self.condition.list_volumes(), self, servers)


@contextlib.contextmanager
def start_catena(directory: Path, binary: Path = DEFAULT_BINARY,
                 settings: Sequence[str] = (),
                 condition: Condition = Condition()) -> Iterator[CatenaCluster]:
    """`settings` are KEY=VALUE pairs; `servers`, `capacity` and `gateways` are options of `dev up`,
    and keys in upper case are environment variables of the nodes. An empty VALUE removes a setting
    of `condition`. A cluster that exists in `directory` is started as it is."""
    values = {"capacity": f"{condition.capacity_mib}M", "gateways": str(condition.volume_count),
              "servers": str(condition.server_count),
              "force_tls": "true" if condition.is_encrypted else "",
              **dict(item.split("=", 1) for item in (*condition.settings, *settings))}
    cluster = CatenaCluster(binary, directory, condition)
    environment = {**os.environ, **{key: values.pop(key) for key in list(values) if key.isupper()}}
    try:
        if (directory / "cluster.toml").exists():
            cluster.run_dev("up", env=environment)
            cluster.run("status", "--wait")
        else:
            cluster.run_dev("up", *(f"--{key}={values.pop(key)}"
                                    for key in ("servers", "capacity", "gateways")),
                            *(f"--set={key}={value}" for key, value in values.items() if value),
                            env=environment)
            cluster.run("volume", "create", "volume", "--size", f"{condition.volume_size_mib}M",
                        "--count", condition.volume_count)
        yield cluster
    finally:
        with contextlib.suppress(RuntimeError):
            cluster.run_dev("down")


@contextlib.contextmanager
def start_nbdkit(directory: Path, condition: Condition) -> Iterator[NbdSystem]:
    """One durable copy: `catena bench` sets FUA on every write."""
    images = directory / "images"
    images.mkdir(parents=True)
    for name in condition.list_volumes():
        run_program("truncate", f"--size={condition.volume_size_mib}M", images / name)
    socket, pid_file = directory / "socket", directory / "pid"
    with subprocess.Popen(["nbdkit", "--foreground", "--unix", socket, "--pidfile", pid_file,
                           "file", f"dir={images}"]) as server:
        try:
            while not pid_file.exists() and server.poll() is None:
                time.sleep(0.05)
            yield NbdSystem([f"nbd+unix://?socket={socket}"], [server.pid],
                            condition.list_volumes())
        finally:
            server.kill()


def create_disk_files(directory: Path, condition: Condition) -> FioSystem:
    """The same workloads on plain files: one durable copy, without a server."""
    directory.mkdir(parents=True)
    return FioSystem(["--ioengine=io_uring", "--direct=1", f"--directory={directory}",
                      f"--size={condition.volume_size_mib}m"], "filename", [], {},
                     ["--sync=dsync"], condition.list_volumes())


@contextlib.contextmanager
def start_ceph(directory: Path, condition: Condition = Condition()) -> Iterator[FioSystem]:
    script = Path(__file__).with_name("ceph-cluster.sh")
    # About the size of a Catena store. BlueStore aborts if its metadata has less space.
    osd_size_mib = condition.capacity_mib + (2048 if condition.is_aged else 0)
    run_program(script, "up", directory, condition.server_count,
                env={**os.environ, "IMAGE_COUNT": str(condition.volume_count),
                     "IMAGE_SIZE_MIB": str(condition.volume_size_mib),
                     "OSD_SIZE_MIB": str(osd_size_mib),
                     "MESSENGER_MODE": "secure" if condition.is_encrypted else "crc"})

    def get_osd_pid(index: int) -> int:
        return int((directory / "run" / f"osd.{index}.pid").read_text())

    def restart_osd(index: int) -> int:
        run_program(script, "start", directory, index)
        return get_osd_pid(index)

    def has_three_copies() -> bool:
        return subprocess.run([script, "is-clean", directory]).returncode == 0

    pids = [get_osd_pid(index) for index in range(condition.server_count)]
    servers = ReplicatedServers(pids, restart_osd, has_three_copies)

    @contextlib.contextmanager
    def export_images() -> Iterator[NbdSystem]:
        with export_ceph_images(directory, condition.list_volumes()) as uris:
            yield NbdSystem(list(uris.values()), pids, condition.list_volumes(), servers=servers)

    try:
        yield FioSystem(["--ioengine=rbd", "--clientname=admin", "--pool=rbd"], "rbdname", pids,
                        {"CEPH_CONF": str(directory / "ceph.conf")},
                        volumes=condition.list_volumes(), export=export_images)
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
