"""Virtual machines find their gateway when their host boots, and keep it until they stop."""

import re
import shutil
import socket
import subprocess
import textwrap
from pathlib import Path

import pytest

from cluster import CATENA, REPOSITORY, TIMEOUT_SECONDS, run_program
from guest_image import copy_files, get_kernel, pack_initramfs
from virtual_machine import KERNEL_ARGUMENTS

pytestmark = pytest.mark.host_environment

NODE_UNITS = [f"catena-{role}@1.service" for role in ("config", "etcd", "gateway", "storage")]
INVENTORY = 'capacity = "64M"\n' + "".join(
    f'[[hosts]]\nname = "host-{index}"\naddress = "127.0.0.{index}"\nrack = "rack-{index}"\n'
    "config = true\nservers = 1\ngateways = 1\n" for index in (1, 2, 3))
INIT_SCRIPT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /dev /proc /run /sys /tmp /var/tmp /var/lib/catena
chmod 755 /
chown -R catena:catena /etc/catena /var/lib/catena
exec /usr/lib/systemd/systemd --show-status=no --log-target=console
"""
# systemd marks every unit whose job may run as activating or deactivating before it runs a program,
# so these states do not depend on timing.
REPORT_SCRIPT = f"""#!/bin/sh
test -S /var/lib/catena/gateway-1/nbd.sock && socket=present || socket=missing
echo "@$1 $socket" $(systemctl is-active {" ".join(NODE_UNITS)}) >/dev/console
"""
# The properties that libvirt gives to the scope of a guest. The report ignores SIGTERM, which
# systemd also sends to the processes that start while it signals the scope.
START_GUEST_SCRIPT = """#!/bin/sh
mkfifo /run/started
systemd-run --scope --unit='machine-qemu\\x2d1\\x2dvm' -p After=libvirtd.service sh -c '
  trap "trap \\"\\" TERM; report stop:guest; exit" TERM
  echo >/run/started; while :; do sleep 1; done' &
read -r line </run/started
"""


def write_file(path: Path, text: str) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(textwrap.dedent(text))
    path.chmod(0o755 if text.startswith("#!") else 0o644)


def build_host_image(directory: Path, services: list[str]) -> Path:
    """Returns an initramfs with systemd, Catena's units and a gateway. `services` only report the
    states of those units when they start and stop, and the other nodes only sleep."""
    root = directory / "root"
    units = root / "etc/systemd/system"
    shutil.copytree(REPOSITORY / "packaging/systemd", units)
    write_file(directory / "inventory.toml", INVENTORY)
    run_program(CATENA, "init", directory / "inventory.toml", "--dir", directory / "deployment")
    shutil.copytree(directory / "deployment/hosts/host-1", root / "etc/catena")
    copy_files(root, {"usr/bin/catena": CATENA, **{path[1:]: path for path in (
        "/usr/lib/systemd/systemd", "/usr/bin/systemctl", "/usr/bin/systemd-run")}})
    shutil.copy(REPOSITORY / "packaging/unmount-nvme.sh", root / "usr/bin/catena-unmount-nvme")
    run_program("strip", root / "usr/bin/catena")
    run_program("systemd-sysusers", "--root", root, units / "sysusers.conf")
    run_program("systemd-sysusers", "--root", root, "--inline", "g disk", "u root 0")
    write_file(root / "etc/machine-id", "1" * 32)
    write_file(root / "usr/bin/report", REPORT_SCRIPT)
    write_file(root / "usr/bin/start-guest", START_GUEST_SCRIPT)
    for name in ("sysinit", "basic", "shutdown"):
        write_file(units / f"{name}.target", "[Unit]\nDefaultDependencies=no\n")
    write_file(units / "service.d/console.conf",
               "[Service]\nStandardOutput=file:/dev/console\nStandardError=inherit\n")
    for role in ("config", "etcd", "storage"):
        write_file(units / f"catena-{role}@.service.d/sleep.conf",
                   "[Service]\nExecStart=\nExecStart=/bin/sleep 1000\n")
    for service in services:
        write_file(units / f"{service}.service", f"""
            [Service]
            Type=oneshot
            RemainAfterExit=yes
            ExecStart=report start:{service}
            ExecStop=report stop:{service}
            """)
    all_units = " ".join(NODE_UNITS + [f"{service}.service" for service in services])
    write_file(units / "default.target", f"[Unit]\nWants={all_units} boot-done.service\n")
    write_file(units / "boot-done.service", f"""
        [Unit]
        After={all_units}
        [Service]
        Type=oneshot
        ExecStart=start-guest
        ExecStart=systemctl --no-block start power-off.service
        """)
    write_file(units / "power-off.service", """
        [Unit]
        DefaultDependencies=no
        Requires=shutdown.target
        After=shutdown.target
        [Service]
        ExecStart=/bin/poweroff -f
        """)
    pack_initramfs(root, INIT_SCRIPT, directory / "initramfs")
    return directory / "initramfs"


@pytest.mark.parametrize("services", [["libvirtd", "virtqemud", "libvirt-guests"], []],
                         ids=["running_daemons", "stopped_daemons"])
def test_libvirt_starts_after_the_gateway_and_guests_stop_before_any_node(work_directory, services):
    console = run_program(
        "qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-m", "768M", "-nodefaults",
        "-display", "none", "-no-reboot", "-serial", "stdio", "-kernel", get_kernel(),
        "-initrd", build_host_image(work_directory, services),
        "-append", KERNEL_ARGUMENTS,
        stdin=subprocess.DEVNULL, errors="replace").stdout
    events = ["stop:guest", *(f"{action}:{service}"
                              for action in ("start", "stop") for service in services)]
    assert dict(re.findall(r"@((?:start|stop):\S+) (.*)", console)) == {
        event: "present active active active active" for event in events}, console


def test_starting_qemu_repeats_a_failed_connection(cluster):
    cluster.create_volume("data", "16M")
    arguments = cluster.run_json("volume", "qemu-args", "data")
    socket_path = Path(re.search(r'"path":"([^"]+)"', " ".join(arguments))[1])
    cluster.stop("gateway-1")
    socket_path.unlink(missing_ok=True)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(socket_path))
        listener.listen()
        listener.settimeout(TIMEOUT_SECONDS)
        qemu = subprocess.Popen(
            ["qemu-system-x86_64", "-S", "-m", "32", "-nodefaults", "-display", "none",
             "-monitor", "stdio", *arguments],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        listener.accept()[0].close()
    try:
        socket_path.unlink()
        cluster.start("gateway-1")
        output = qemu.communicate("info block\nquit\n", TIMEOUT_SECONDS)[0]
    finally:
        qemu.kill()
    assert qemu.returncode == 0 and "Attached to" in output, output
