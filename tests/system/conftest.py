"""Fixtures and markers of the tests that run real processes.

By default a test has its own network and mounts, keeps its files in tmpfs and uses the cluster of
harness.py. That needs root, at least in a user namespace. A test with the marker `host_environment`
runs in the caller's namespaces, keeps its files on a disk and uses the cluster of cluster.py.
"""
import contextlib
import ctypes
import itertools
import os
import re
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Generator, Iterator
from pathlib import Path
from typing import Any

import pytest

import harness
from cluster import Cluster, wait_until
from crc32c import compute_crc32c
from harness import CATENA_BINARY, require_condition
from libvirt_host import LibvirtHost
from virtual_machine import VirtualMachine

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
CLUSTERS_KEY = pytest.StashKey[list[Cluster]]()
CRASH_PATTERN = re.compile(r": check '.*' failed: |Sanitizer|runtime error:|terminate called")


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item: pytest.Item) -> Generator[None, Any, None]:
    """Appends the logs of a failed test's clusters to its report."""
    report = (yield).get_result()
    if report.failed:
        for cluster in item.stash.get(CLUSTERS_KEY, []):
            report.sections.append((f"logs of {cluster.directory}", cluster.read_logs()))


def pytest_collection_modifyitems(items):
    for item in items:
        case_id = item.callspec.id if hasattr(item, "callspec") else None
        for marker in item.iter_markers("open_bug"):
            if not marker.args or case_id in marker.args:
                item.add_marker(pytest.mark.xfail(reason="see the known issues in README.md",
                                                  raises=AssertionError, strict=True))
        if item.get_closest_marker("loop_device") and not os.access("/dev/loop-control", os.W_OK):
            item.add_marker(pytest.mark.skip(reason="loop devices need root"))


@pytest.fixture
def is_in_host_environment(request):
    return request.node.get_closest_marker("host_environment") is not None


@pytest.fixture(autouse=True)
def private_namespaces(monkeypatch, is_in_host_environment):
    """Gives the test and its processes their own network and mounts."""
    if is_in_host_environment:
        yield
        return
    monkeypatch.setenv("PATH", os.environ["PATH"] + ":/usr/sbin")
    libc = ctypes.CDLL(None, use_errno=True)
    with open("/proc/thread-self/ns/net") as original_namespace:
        require_condition(libc.unshare(CLONE_NEWNS | CLONE_NEWNET) == 0,
                          f"unshare failed with errno={ctypes.get_errno()}")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        yield
        libc.setns(original_namespace.fileno(), CLONE_NEWNET)


@pytest.fixture
def temporary_root(is_in_host_environment):
    """The parent of `work_directory`."""
    return tempfile.gettempdir() if is_in_host_environment else os.environ.get("TMPDIR", "/dev/shm")


@pytest.fixture
def work_directory(temporary_root: str) -> Iterator[Path]:
    """A directory with a short path that is deleted after the test, unless $CATENA_KEEP is set."""
    directory = Path(tempfile.mkdtemp(prefix="catena-", dir=temporary_root))
    yield directory
    for path in directory.rglob("clients"):  # Only `dev down` removes a gateway's write marker.
        marker_name = f"catena-{os.geteuid()}-{compute_crc32c(bytes(path)):08x}"
        Path("/dev/shm", marker_name).unlink(missing_ok=True)
    if not os.environ.get("CATENA_KEEP"):
        shutil.rmtree(directory)


@pytest.fixture
def register_cluster(request: pytest.FixtureRequest,
                     work_directory: Path) -> Iterator[Callable[..., Cluster]]:
    """Returns a function that returns the cluster in a directory, which is stopped after the test.
    The test fails if one of its nodes crashes."""
    clusters = request.node.stash.setdefault(CLUSTERS_KEY, [])

    def add_cluster(directory: Path, make_instance: Callable[[Path], Cluster] = Cluster) -> Cluster:
        clusters.append(cluster := make_instance(directory))
        return cluster

    yield add_cluster
    for cluster in clusters:
        cluster.run("dev", "stop", "--force", "--dir", cluster.directory, check=False)
        cluster.run("dev", "down", "--dir", cluster.directory, check=False)  # Clears /dev/shm.
    crashes = [f"{path.name}: {line}"
               for cluster in clusters for path in cluster.directory.glob("logs/*.log")
               for line in path.read_text(errors="replace").splitlines()
               if CRASH_PATTERN.search(line)]
    assert not crashes, "\n".join(crashes)


@pytest.fixture
def make_cluster(register_cluster: Callable[[Path], Cluster],
                 work_directory: Path) -> Callable[..., Cluster]:
    """Returns a function that starts a new cluster."""
    indexes = itertools.count()

    def start_cluster(servers: int = 4, racks: int = 3, gateways: int = 1, capacity: str = "64M",
                      settings: dict[str, object] | None = None,
                      name: str | None = None) -> Cluster:
        cluster = register_cluster(work_directory / (name or f"cluster{next(indexes)}"))
        cluster.up("--servers", servers, "--racks", racks, "--gateways", gateways,
                   "--capacity", capacity,
                   *(f"--set={key}={value}" for key, value in (settings or {}).items()))
        return cluster

    return start_cluster


@pytest.fixture
def empty_cluster(register_cluster, work_directory):
    """A Cluster in an empty directory."""
    with contextlib.ExitStack() as exit_stack:
        yield register_cluster(work_directory,
                               lambda directory: harness.Cluster(directory, exit_stack))


@pytest.fixture
def start_cluster(empty_cluster):
    """A function that runs `dev up` with one server in each rack, and returns the Cluster."""

    def start_dev_cluster(server_count=3, capacity="64M", settings=(), binary=CATENA_BINARY):
        empty_cluster.binary = binary
        empty_cluster.up("--servers", server_count, "--racks", server_count, "--gateways", 2,
                         "--capacity", capacity, *(f"--set={item}" for item in settings))
        return empty_cluster

    return start_dev_cluster


@pytest.fixture
def cluster(request, is_in_host_environment):
    """A running cluster with the defaults of `make_cluster` or of `start_cluster`."""
    return request.getfixturevalue("make_cluster" if is_in_host_environment else "start_cluster")()


@pytest.fixture
def start_guest(work_directory: Path) -> Iterator[Callable[..., VirtualMachine]]:
    """Returns a function that boots a Linux guest, or starts the target of its migration."""
    machines: list[VirtualMachine] = []

    def start_machine(disk: str | list[str], is_migration_target: bool = False) -> VirtualMachine:
        machine = VirtualMachine(work_directory / f"vm{len(machines)}", disk, is_migration_target)
        machines.append(machine)
        machine.connect()
        if not is_migration_target:
            machine.read_result()
        return machine

    yield start_machine
    for machine in machines:
        machine.process.kill()
        machine.process.wait()


@pytest.fixture
def libvirt_hosts(work_directory):
    """Two hosts, whose certificates for NBD are in `work_directory`/tls."""
    (work_directory / "tls").mkdir()
    hosts = [LibvirtHost(work_directory / name, work_directory / "tls") for name in "ab"]
    for host in hosts:
        wait_until(lambda: host.run("version", check=False).returncode == 0, "libvirtd answers")
    yield hosts
    for host in hosts:
        host.run("destroy", "vm", check=False)
        host.process.terminate()
        host.process.wait()
