"""A host with systemd unmounts the file systems on its NVMe exports before its gateway stops."""

import shutil
import subprocess
import textwrap
from pathlib import Path

import pytest

from cluster import REPOSITORY, run_program
from guest_image import (MODULES, NVME_MODULES, copy_files, copy_nvme_host_files, get_kernel,
                         pack_initramfs)
from virtual_machine import KERNEL_ARGUMENTS

pytestmark = [pytest.mark.host_environment, pytest.mark.timeout(2400)]

TARGET_ADDRESS = "10.0.2.100"
PROGRAMS = ["systemctl", "systemd-notify", "blockdev", "findmnt", "lsblk", "umount"]
TARGETS = ["basic", "local-fs", "local-fs-pre", "shutdown", "sysinit", "umount"]
INIT_SCRIPT = f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /dev /proc /run /sys /tmp /var/tmp /mnt /bound
for module in {" ".join(MODULES + NVME_MODULES)}; do insmod /modules/$module.ko; done
exec /usr/lib/systemd/systemd --show-status=no --log-target=console
"""
# The gateway runs outside the host, so its unit only connects the network. Once that is down, an
# unmount would wait for ever.
GATEWAY_SETTINGS = """
    [Service]
    Type=oneshot
    RemainAfterExit=yes
    Restart=no
    User=root
    ExecStartPre=
    ExecStart=
    ExecStart=ip address add 10.0.2.15/24 dev eth0
    ExecStart=ip link set eth0 up
    ExecStop=ip link set eth0 down
    ExecStop=poweroff -f -n
    """
# It has no order against Catena's units, and opens its file only when it stops.
WRITER_UNIT = """
    [Service]
    Type=oneshot
    RemainAfterExit=yes
    ExecStop=sh -c 'sleep 2 && echo stopped >/mnt/last'
    """
BOOT_SCRIPT = """#!/bin/sh -e
/sbin/{connect_command}
until [ -e /dev/nvme0n1 ]; do sleep 0.1; done
mount -t ext4 /dev/nvme0n1 /mnt
mount --bind /mnt /bound
systemctl try-restart catena-unmount-nvme.service
echo cached >/mnt/first
systemctl --no-block start power-off.service
"""


def write_file(path: Path, text: str) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(textwrap.dedent(text))
    path.chmod(0o755 if text.startswith("#!") else 0o644)


def build_host_image(directory: Path, connect_command: str) -> Path:
    root = directory / "root"
    units = root / "etc/systemd/system"
    shutil.copytree(REPOSITORY / "packaging/systemd", units)
    for target in TARGETS:
        shutil.copy(f"/lib/systemd/system/{target}.target", units)
    copy_nvme_host_files(root)
    copy_files(root, {
        "usr/lib/systemd/systemd": "/usr/lib/systemd/systemd",
        **{f"usr/bin/{name}": shutil.which(name, path="/usr/bin:/usr/sbin") for name in PROGRAMS},
        **{f"modules/{module}.ko": get_kernel().with_name(f"{module}.ko") for module in MODULES}})
    # The shell of busybox would prefer its own blockdev and umount.
    copy_files(root, {"usr/bin/dash": "/bin/dash"})
    write_file(root / "usr/bin/catena-unmount-nvme",
               "#!/usr/bin/dash\n" + (REPOSITORY / "packaging/unmount-nvme.sh").read_text())
    write_file(root / "usr/bin/boot", BOOT_SCRIPT.format(connect_command=connect_command))
    write_file(root / "etc/machine-id", "1" * 32)
    write_file(units / "service.d/console.conf", """
        [Service]
        StandardOutput=file:/dev/console
        StandardError=inherit
        TimeoutSec=infinity
        """)
    write_file(units / "catena-gateway@.service.d/network.conf", GATEWAY_SETTINGS)
    write_file(units / "writer.service", WRITER_UNIT)
    write_file(units / "default.target", "[Unit]\nWants=boot.service\n")
    write_file(units / "boot.service", """
        [Unit]
        Wants=catena-gateway@1.service writer.service
        After=catena.target writer.service
        FailureAction=poweroff-immediate
        [Service]
        Type=oneshot
        ExecStart=boot
        SuccessExitStatus=TERM
        """)
    write_file(units / "power-off.service", """
        [Unit]
        DefaultDependencies=no
        Requires=shutdown.target umount.target
        After=shutdown.target umount.target
        [Service]
        ExecStart=poweroff -f -n
        """)
    pack_initramfs(root, INIT_SCRIPT, directory / "initramfs")
    return directory / "initramfs"


def test_file_system_is_unmounted_before_the_gateway_stops(cluster, work_directory):
    image = work_directory / "disk.img"
    run_program("/sbin/mke2fs", "-q", "-t", "ext4", image, "16M")
    cluster.run("volume", "import", "v", image)
    export = cluster.run_json("nvme", "create", "v", "host")
    address, port = export["address"].split(":")
    initramfs = build_host_image(work_directory,
                                 export["connect_command"].replace(address, TARGET_ADDRESS))

    console = subprocess.run(
        ["qemu-system-x86_64", "-accel", "tcg", "-cpu", "max", "-m", "768M", "-nodefaults",
         "-display", "none", "-no-reboot", "-serial", "stdio", "-kernel", get_kernel(),
         "-initrd", initramfs, "-append", KERNEL_ARGUMENTS,
         "-device", "virtio-net-pci,netdev=net,romfile=", "-netdev",
         f"user,id=net,restrict=on,guestfwd=tcp:{TARGET_ADDRESS}:{port}"
         f"-cmd:busybox nc {address} {port}"],
        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, errors="replace", check=True).stdout

    image.unlink()
    run_program("nbdcopy", cluster.get_nbd_uri("v"), image)
    assert [run_program("/sbin/debugfs", "-R", f"cat {name}", image).stdout
            for name in ("first", "last")] == ["cached\n", "stopped\n"], console
    assert "needs_recovery" not in run_program("/sbin/dumpe2fs", "-h", image).stdout, console
    assert "ordering cycle" not in console
