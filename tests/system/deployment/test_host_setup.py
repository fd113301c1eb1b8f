"""Mount points and users on a host."""

import os
import pwd
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from cluster import CATENA, REPOSITORY, run_program, wait_until

pytestmark = pytest.mark.host_environment

# $1 is the program, $2 the cluster, and $3 the mount point of storage-1's disk.
MOUNT_SCRIPT = """
start() { "$1" dev start --dir "$2" storage-1; }
stop() { "$1" dev stop --force --dir "$2" storage-1; }
{prepare}
for command in "dev start --dir $2 storage-1" "storage --config $2/hosts/storage-1/*/node.toml"; do
  timeout 60 "$1" $command 2>&1 && exit 1
done
ls -A "$3"
mount -t tmpfs disk "$3"; start "$@"; stop "$@"
rm -r "$3"/*; start "$@"; stop "$@"
"""


@pytest.mark.parametrize("prepare", [
    'mount -t tmpfs disk "$3"; start "$@"; stop "$@"; umount --lazy "$3"',
    'echo "/dev/sdz $3 ext4 nofail 0 0" >"$2/fstab"; mount --bind "$2/fstab" /etc/fstab',
], ids=["mounted_earlier", "listed_in_fstab"])
def test_server_formats_no_store_on_the_mount_point_of_its_disk(cluster, prepare):
    cluster.kill("storage-1")
    mount_point = Path(cluster.get_node("storage-1")["data_directory"])
    shutil.rmtree(mount_point)
    mount_point.mkdir()
    result = run_program("unshare", "--map-root-user", "--mount", "sh", "-ec",
                         MOUNT_SCRIPT.replace("{prepare}", prepare), "sh", CATENA,
                         cluster.directory, mount_point)
    lines = result.stdout.splitlines()
    assert len(lines) == 2 and all("not mounted" in line for line in lines), lines


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_gateway_user_serves_io_and_reads_no_other_node(cluster, work_directory):
    unit = (REPOSITORY / "packaging/systemd/catena-gateway@.service").read_text()
    assert re.search(r"(?m)^ExecStartPre=\+catena gateway grant ", unit)
    assert "\nUser=catena-gateway\n" in unit
    gateway = cluster.get_node("gateway-1")
    cluster.create_volume("data")
    cluster.kill("gateway-1")
    host_directory = Path(gateway["config_file"]).parents[1]
    neighbor = shutil.copytree(cluster.directory / "hosts/storage-1/storage-1",
                               host_directory / "neighbor")
    (neighbor / "node.toml").unlink()
    program = shutil.copy(CATENA, work_directory)
    for directory in (work_directory, cluster.directory, cluster.directory / "hosts"):
        directory.chmod(0o711)
    key_file = work_directory / "keys.psk"
    cluster.run("credential", "create", "vm", "--tenant", "default", "--psk-file", key_file)
    shutil.chown(key_file, "bin")
    # "daemon" stands for the user catena, and "nobody" for catena-gateway.
    shutil.chown(host_directory, group=pwd.getpwnam("daemon").pw_gid)
    cluster.run("gateway", "grant", gateway["config_file"], "--user", "nobody")

    def get_identity(user):
        return {"user": user, "group": pwd.getpwnam(user).pw_gid, "extra_groups": []}

    def is_allowed(user, *arguments):
        return run_program(*arguments, check=False, **get_identity(user)).returncode == 0

    uri = f"nbd+unix:///data?socket={gateway['nbd_socket']}"
    with subprocess.Popen([program, "gateway", "--config", gateway["config_file"]],
                          **get_identity("nobody")) as process:
        try:
            wait_until(lambda: is_allowed("daemon", "qemu-io", "-fraw", "-c", "write 0 4k", uri),
                       "the owner of the host's directory writes through the socket")
            assert not is_allowed("bin", "nbdinfo", uri)
            tls_uri = (f"nbds+unix://vm@/data?tls-psk-file={key_file}"
                       f"&socket={Path(gateway['nbd_socket']).with_suffix('.tls')}")
            assert is_allowed("bin", "nbdinfo", tls_uri)
        finally:
            process.kill()
    assert is_allowed("nobody", "cat", Path(gateway["config_file"]).with_name("node.key"))
    for path in (neighbor / "node.key", cluster.directory / "data/storage-1/store"):
        assert path.exists() and not is_allowed("nobody", "head", "-c1", path)


def test_cluster_forms_whatever_the_environment_sets_for_etcd(register_cluster, work_directory):
    cluster = register_cluster(work_directory / "cluster")
    cluster.environment.update(https_proxy="http://127.0.0.1:9", ETCD_NAME="other")
    cluster.up("--servers", 3, "--capacity", "64M")
    # etcd bypasses a proxy for loopback addresses, so a working cluster does not prove enough.
    assert b"proxy" not in Path(f"/proc/{cluster.get_node('etcd-1')['pid']}/environ").read_bytes()
