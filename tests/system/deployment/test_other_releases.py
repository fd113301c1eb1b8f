"""The installer and the restart script with mocks, and an etcd or disk unlike Debian 12's."""

import json
import os
import shutil

import pytest

from cluster import REPOSITORY, Cluster, run_program

pytestmark = pytest.mark.host_environment


def write_programs(directory, **scripts):
    """Returns a PATH in which the scripts precede the system's programs."""
    (directory / "bin").mkdir()
    for name, script in scripts.items():
        (path := directory / "bin" / name.replace("_", "-")).write_text(f"#!/bin/bash\n{script}\n")
        path.chmod(0o755)
    return f"{directory / 'bin'}:{os.environ['PATH']}"


@pytest.mark.parametrize("available", ["first", "second"])
def test_installer_selects_the_alternative_that_the_release_has(work_directory, available):
    path = write_programs(work_directory, dpkg_query="exit 1", sudo='exec "$@"',
                          apt_cache=f'[[ $2 != {available} ]] || echo "$2 | 1.0"',
                          apt_get=f'echo "$@" >>{work_directory}/calls')
    run_program(REPOSITORY / "scripts/install-packages.sh", "plain", "first,second",
                env={**os.environ, "PATH": path})
    assert (work_directory / "calls").read_text().endswith(f" plain {available}\n")


@pytest.mark.parametrize("survived_rack_count", [2, 1])
def test_restart_script_takes_one_rack_at_a_time(work_directory, survived_rack_count):
    hosts = [(f"{rack}{number}", rack) for rack in "abc" for number in (1, 2)]
    (work_directory / "inventory.toml").write_text('capacity = "1G"\n' + "".join(
        f'[[hosts]]\nname = "{name}"\naddress = "192.0.2.{index}"\nrack = "{rack}"\nservers = 2\n'
        f"config = {str(name in ('a1', 'a2', 'b1')).lower()}\ngateways = {int(name == 'c2')}\n"
        for index, (name, rack) in enumerate(hosts, start=1)))
    Cluster(work_directory).run("init", work_directory / "inventory.toml", "--dir", work_directory)
    status = json.dumps({"survives": {"rows": 0, "racks": survived_rack_count}}, indent=2)
    calls = work_directory / "calls"
    path = write_programs(work_directory, ssh=f'echo "$1" >>{calls}',
                          catena=f"echo wait >>{calls}; echo '{status}'")
    result = run_program(REPOSITORY / "packaging/examples/restart-cluster.sh", work_directory,
                         env={**os.environ, "PATH": path}, check=False)
    steps = [sorted(step.split()) for step in calls.read_text().split("wait")[1:-1]]
    assert (result.returncode, steps) == ((1, []) if survived_rack_count == 1 else (0, [
        ["a1"], ["a2"], ["b1"], ["c2"], ["a1", "a2"], ["b1", "b2"], ["c1", "c2"]]))


def test_cluster_starts_with_an_etcd_without_experimental_flags(register_cluster, work_directory):
    """The script has the version and the flag of etcd 3.7, and runs the installed one."""
    real_etcd = shutil.which("etcd")
    version = run_program(real_etcd, "--version").stdout
    prefix = "experimental-" if "Version: 3.4" in version or "Version: 3.5" in version else ""
    cluster: Cluster = register_cluster(work_directory / "cluster")
    cluster.environment["PATH"] = write_programs(work_directory, etcd=f"""
        [[ $1 != --version ]] || exec echo "etcd Version: 3.7.0"
        [[ $* != *--experimental* && $* == *--peer-skip-client-san-verification* ]] || exit 2
        exec {real_etcd} "${{@/--peer-skip/--{prefix}peer-skip}}" """)
    cluster.up("--servers", 3, "--capacity", "32M")
    cluster.create_volume("data", "1M")


@pytest.mark.loop_device
def test_device_with_large_sectors_is_refused_and_left_unchanged(work_directory):
    image = work_directory / "image"
    run_program("truncate", "--size", "64M", image)
    result = run_program("losetup", "--find", "--show", "--sector-size", 8192, image, check=False)
    if result.returncode != 0:
        pytest.skip("this kernel has no sectors above 4 KiB")
    try:
        assert "has sectors of 8192 bytes" in Cluster(work_directory).run_failing(
            "fsck", result.stdout.strip())
    finally:
        run_program("losetup", "--detach", result.stdout.strip())
    assert not any(image.read_bytes()[:1 << 20])
