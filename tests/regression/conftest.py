"""Fixtures and markers of the regression tests. They need root, at least in a user namespace."""
import contextlib
import ctypes
import os
import subprocess

import pytest

from harness import CATENA_BINARY, Cluster, require_condition

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000


def pytest_collection_modifyitems(items):
    for item in items:
        case_id = item.callspec.id if hasattr(item, "callspec") else None
        for marker in item.iter_markers("open_bug"):
            if not marker.args or case_id in marker.args:
                item.add_marker(pytest.mark.xfail(reason="see docs/known-issues.md",
                                                  raises=AssertionError, strict=True))
        if item.get_closest_marker("loop_device") and not os.access("/dev/loop-control", os.W_OK):
            item.add_marker(pytest.mark.skip(reason="loop devices need root"))


@pytest.fixture(autouse=True)
def private_namespaces(monkeypatch):
    """Gives the test and its processes their own network and mounts."""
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
def temporary_root():
    return os.environ.get("TMPDIR", "/dev/shm")


@pytest.fixture
def empty_cluster(register_cluster, work_directory):
    """A Cluster in an empty directory."""
    with contextlib.ExitStack() as exit_stack:
        yield register_cluster(work_directory, lambda directory: Cluster(directory, exit_stack))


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
def cluster(start_cluster):
    """A running cluster with three servers and two gateways."""
    return start_cluster()
