"""Builds the kernel and the initramfs of the Linux guest that the QEMU tests boot."""

import fcntl
import re
import shutil
import subprocess
import tempfile
from pathlib import Path

from cluster import REPOSITORY, run_program

KERNEL_METAPACKAGE = "linux-image-cloud-amd64"
# In dependency order.
MODULES = ["virtio_ring", "virtio", "virtio_pci_legacy_dev", "virtio_pci_modern_dev", "virtio_pci",
           "virtio_blk"]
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
        run_program("apt-get", "download", package, cwd=directory, timeout=600)
        run_program("dpkg-deb", "--extract", next(directory.glob("*.deb")), directory)
        for module in MODULES:
            shutil.copy(next(directory.rglob(f"{module}.ko")), output_directory)
        shutil.copy(next(directory.glob("boot/vmlinuz-*")), output_directory / "vmlinuz")


def get_kernel() -> Path:
    """Returns the kernel image, beside which its modules lie. It is cached in the build tree."""
    directory = REPOSITORY / "build" / "guest-kernel"
    directory.mkdir(parents=True, exist_ok=True)
    with open(directory / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (directory / "vmlinuz").exists():
            unpack_kernel(directory)
    return directory / "vmlinuz"


def build_initramfs(output_file: Path) -> None:
    """Packs busybox, mke2fs and an init that runs each line of the console as a shell command."""
    files = {"bin/busybox": "/bin/busybox", "sbin/mkfs.ext4": "/sbin/mke2fs",
             "etc/mke2fs.conf": "/etc/mke2fs.conf"}
    for library in re.findall(r"(/\S+) \(0x", run_program("ldd", "/sbin/mke2fs").stdout):
        files[library.lstrip("/")] = library
    for module in MODULES:
        files[f"modules/{module}.ko"] = str(get_kernel().with_name(f"{module}.ko"))
    with tempfile.TemporaryDirectory() as name, open(output_file, "wb") as output:
        root = Path(name)
        for target, source in files.items():
            (root / target).parent.mkdir(parents=True, exist_ok=True)
            shutil.copy(source, root / target)
        (root / "init").write_text(INIT_SCRIPT)
        (root / "init").chmod(0o755)
        paths = "\n".join(str(path.relative_to(root)) for path in sorted(root.rglob("*")))
        subprocess.run(["busybox", "cpio", "-o", "-H", "newc"], input=paths.encode(), cwd=root,
                       stdout=output, stderr=subprocess.DEVNULL, check=True)
