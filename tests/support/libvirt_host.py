"""A libvirt daemon that acts as one host. Its domain has the name "vm"."""

import json
import os
import subprocess
import uuid

from cluster import run_program


class LibvirtHost:
    """An unprivileged libvirtd with all of its files in `directory`."""

    def __init__(self, directory, tls_directory):
        (directory / "libvirt").mkdir(parents=True)
        (directory / "libvirt/libvirtd.conf").write_text(f'host_uuid = "{uuid.uuid4()}"\n')
        (directory / "libvirt/qemu.conf").write_text(
            f'stdio_handler = "file"\nnbd_tls_x509_cert_dir = "{tls_directory}"\n')
        self.directory = directory
        self.uri = f"qemu+unix:///session?socket={directory}/libvirt/libvirt-sock"
        environment = {name: str(directory) for name in (
            "HOME", "XDG_CONFIG_HOME", "XDG_CACHE_HOME", "XDG_RUNTIME_DIR")}
        # As root, libvirtd would use the system's directories.
        prefix = ["unshare", "--map-user=65534", "--map-group=65534"] if os.geteuid() == 0 else []
        self.process = subprocess.Popen([*prefix, "/usr/sbin/libvirtd"],
                                        env={**environment, "PATH": os.environ["PATH"]})

    def run(self, *arguments, **options):
        return run_program("virsh", "--connect", self.uri, *arguments, **options)

    def call_monitor(self, command, **arguments):
        reply = json.loads(self.run("qemu-monitor-command", "vm", json.dumps(
            {"execute": command, "arguments": arguments})).stdout)
        assert "return" in reply, reply
        return reply["return"]

    def get_disk(self):
        (disk,) = self.call_monitor("query-block")
        return disk

    def write_block(self, offset, byte):
        command = f'qemu-io -d {self.get_disk()["qdev"]} "write -P {byte} {offset} 4k"'
        self.call_monitor("human-monitor-command", **{"command-line": command})
