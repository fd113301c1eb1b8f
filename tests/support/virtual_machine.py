"""Runs a Linux guest in QEMU with an NBD disk, and controls it through its console and QMP."""

import json
import socket
import subprocess
import urllib.parse
from pathlib import Path
from typing import Any, TextIO

from cluster import TIMEOUT_SECONDS, wait_until
from guest_image import build_initramfs, get_kernel

DISK_NODE = "disk0"
KERNEL_ARGUMENTS = "console=ttyS0 loglevel=1 panic=-1 no_timer_check nosoftlockup"
# QEMU 7.2 with TCG corrupts migrating guests whose RAM is a multiple of 256 KiB.
MEMORY_KIB = 262152


def get_blockdev_options(nbd_uri: str) -> str:
    """Returns the -blockdev value for a TCP export. QEMU holds I/O while it reconnects."""
    uri = urllib.parse.urlparse(nbd_uri)
    return json.dumps({
        "driver": "raw", "node-name": DISK_NODE, "discard": "unmap",
        "file": {"driver": "nbd", "export": uri.path.lstrip("/"),
                 "server": {"type": "inet", "host": uri.hostname, "port": str(uri.port)},
                 "reconnect-delay": int(TIMEOUT_SECONDS)}})


class GuestConsole:
    """The shell on a guest's serial port."""

    def __init__(self, stream: TextIO) -> None:
        self.stream = stream

    def read_result(self) -> str:
        """Returns the output of the running command or of the boot, which must succeed."""
        output = ""
        while "@status " not in output or not output.endswith("\n"):
            line = self.stream.readline()
            assert line, f"QEMU exited:\n{output}"
            output += line
        output, status = output.rsplit("@status ", 1)
        assert int(status) == 0, f"the guest's command exited with {int(status)}:\n{output}"
        return output.strip()

    def start_command(self, command: str) -> None:
        print(command, file=self.stream, flush=True)

    def run(self, command: str) -> str:
        """Runs one line of shell in the guest and returns its output."""
        self.start_command(command)
        return self.read_result()


class VirtualMachine(GuestConsole):
    """A QEMU process whose sockets and log are in `directory`. Its disk is /dev/vda."""

    def __init__(self, directory: Path, disk: str | list[str],
                 is_migration_target: bool = False, is_nvme_host: bool = False) -> None:
        """`disk` is an NBD URI, or QEMU arguments such as those of `catena volume qemu-args`."""
        disk_arguments = disk if isinstance(disk, list) else [
            "-blockdev", get_blockdev_options(disk),
            "-device", f"virtio-blk-pci,drive={DISK_NODE},werror=report,rerror=report"]
        directory.mkdir()
        self.directory = directory
        build_initramfs(directory / "initramfs", is_nvme_host)
        with open(directory / "qemu.log", "w") as log:
            self.process = subprocess.Popen(
                ["qemu-system-x86_64", "-accel", "tcg", "-m", f"{MEMORY_KIB}k", "-nodefaults",
                 "-display", "none", "-no-reboot", "-kernel", str(get_kernel()),
                 "-initrd", str(directory / "initramfs"),
                 "-append", KERNEL_ARGUMENTS,
                 "-serial", f"unix:{directory}/console,server=on,wait=on",
                 "-qmp", f"unix:{directory}/qmp,server=on,wait=off",
                 *disk_arguments,
                 *(["-incoming", f"unix:{directory}/migration"] if is_migration_target else [])],
                stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def connect(self, command_timeout: float = TIMEOUT_SECONDS) -> None:
        self.stream = self.open_socket("console", command_timeout)
        self.monitor = self.open_socket("qmp")
        self.monitor.readline()
        self.call_monitor("qmp_capabilities")

    def open_socket(self, name: str, timeout: float = TIMEOUT_SECONDS) -> TextIO:
        def try_connect() -> bool:
            assert self.process.poll() is None, (self.directory / "qemu.log").read_text()
            return connection.connect_ex(str(self.directory / name)) == 0

        with socket.socket(socket.AF_UNIX) as connection:
            wait_until(try_connect, f"QEMU listens on its {name} socket")
            connection.settimeout(timeout)
            return connection.makefile("rw", errors="replace")

    def call_monitor(self, command: str, **arguments: object) -> Any:
        print(json.dumps({"execute": command, "arguments": arguments}), file=self.monitor,
              flush=True)
        while "event" in (reply := json.loads(self.monitor.readline())):
            pass
        assert "return" in reply, reply
        return reply["return"]

    def migrate_to(self, target: "VirtualMachine") -> None:
        """Migrates the running guest, and quits once it runs in `target`, as libvirt does."""
        def is_complete() -> bool:
            status = self.call_monitor("query-migrate")
            assert status["status"] != "failed", status
            return bool(status["status"] == "completed")

        self.call_monitor("migrate", uri=f"unix:{target.directory}/migration")
        wait_until(is_complete, "the migration has completed")
        wait_until(lambda: target.call_monitor("query-status")["status"] != "inmigrate",
                   "the target has resumed")
        self.quit()

    def quit(self) -> None:
        """Ends QEMU, which disconnects from its disk cleanly."""
        self.process.terminate()
        assert self.process.wait(TIMEOUT_SECONDS) == 0
