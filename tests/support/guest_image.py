"""Builds the kernel and the initramfs of the Linux guest that the QEMU tests boot."""

import fcntl
import os
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from cluster import REPOSITORY, run_program
from debian_packages import get_package_root, unpack_packages

KERNEL_METAPACKAGE = "linux-image-cloud-amd64"
# In dependency order.
MODULES = ["virtio_ring", "virtio", "virtio_pci_legacy_dev", "virtio_pci_modern_dev", "virtio_pci",
           "virtio_blk"]
NVME_MODULES = ["failover", "net_failover", "virtio_net", "nvme-fabrics", "nvme-tcp"]
INIT_SCRIPT = f"""#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /dev /proc /sys /mnt /tmp
mount -t devtmpfs devtmpfs /dev
mount -t proc proc /proc
mount -t sysfs sysfs /sys
for module in {" ".join(MODULES)}; do insmod /modules/$module.ko; done
stty -echo -onlcr
echo "@status 0"
while read -r command; do
    eval "$command" </dev/null
    echo "@status $?"
done
"""


def unpack_kernel(output_directory: Path) -> None:
    """Downloads Debian's cloud kernel without installing it, and keeps the files the guest uses."""
    dependencies = run_program("apt-cache", "depends", KERNEL_METAPACKAGE).stdout
    package = re.findall(r"Depends: (linux-image-\S+)", dependencies)[0]
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        unpack_packages([package], directory)
        for module in MODULES + NVME_MODULES:
            shutil.copy(next(directory.rglob(f"{module}.ko")), output_directory)
        shutil.copy(next(directory.glob("boot/vmlinuz-*")), output_directory / "vmlinuz")


def get_kernel() -> Path:
    """Returns the kernel image, beside which its modules lie. It is cached in the build tree."""
    directory = REPOSITORY / "build" / "guest-kernel"
    directory.mkdir(parents=True, exist_ok=True)
    with open(directory / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not all((directory / name).exists() for name in ["vmlinuz", f"{NVME_MODULES[-1]}.ko"]):
            unpack_kernel(directory)
    return directory / "vmlinuz"


def copy_files(root: Path, files: dict[str, Path | str], library_path: str = "") -> None:
    """Copies each value of `files` to its key below `root`, with the libraries that it needs."""
    output = run_program("ldd", *files.values(), check=False,
                         env={**os.environ, "LD_LIBRARY_PATH": library_path}).stdout
    libraries = {f"lib/{Path(path).name}" if path.startswith(str(REPOSITORY)) else path[1:]: path
                 for path in re.findall(r"(/\S+) \(0x", output)}
    for target, source in {**files, **libraries}.items():
        (root / target).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(source, root / target)


def pack_initramfs(root: Path, init_script: str, output_file: Path) -> None:
    """Packs the files below `root`, busybox and `init_script`."""
    copy_files(root, {"bin/busybox": "/bin/busybox"})
    (root / "init").write_text(init_script)
    (root / "init").chmod(0o755)
    paths = "\n".join(str(path.relative_to(root)) for path in sorted(root.rglob("*")))
    with open(output_file, "wb") as output:
        subprocess.run(["busybox", "cpio", "-o", "-H", "newc", "-R", "0:0"], input=paths.encode(),
                       cwd=root, stdout=output, stderr=subprocess.DEVNULL, check=True)


def copy_nvme_host_files(root: Path) -> None:
    packages = get_package_root("nvme-cli")
    copy_files(root, {
        "sbin/nvme": packages / "usr/sbin/nvme", "sbin/fio": "/usr/bin/fio",
        **{f"modules/{module}.ko": get_kernel().with_name(f"{module}.ko")
           for module in NVME_MODULES}},
        f"{packages}/usr/lib/x86_64-linux-gnu:{packages}/lib/x86_64-linux-gnu")


def build_initramfs(output_file: Path, is_nvme_host: bool = False) -> None:
    """Packs mke2fs and an init that runs each line of the console as a shell command."""
    with tempfile.TemporaryDirectory() as name:
        copy_files(Path(name), {
            "sbin/mkfs.ext4": "/sbin/mke2fs", "etc/mke2fs.conf": "/etc/mke2fs.conf",
            **{f"modules/{module}.ko": get_kernel().with_name(f"{module}.ko")
               for module in MODULES}})
        if is_nvme_host:
            copy_nvme_host_files(Path(name))
        pack_initramfs(Path(name), INIT_SCRIPT, output_file)
