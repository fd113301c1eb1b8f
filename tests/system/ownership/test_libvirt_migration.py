"""`virsh migrate --live` of a guest that writes, between two libvirt daemons and two gateways."""
import os
import re
import socket

import pytest

from cluster import TIMEOUT_SECONDS
from guest_files import check_files, check_image, start_file_writer, wait_for_writes
from guest_image import build_initramfs, get_kernel
from raw_nbd import wait_until_listening
from virtual_machine import KERNEL_ARGUMENTS, MEMORY_KIB, GuestConsole

pytestmark = pytest.mark.host_environment

MIGRATION_COUNT = int(os.environ.get("CATENA_MIGRATION_COUNT", 4))


def write_domain_file(cluster, directory, gateway, element):
    """Real hosts have the same socket path, so they need only one such file."""
    xml = cluster.run("volume", "qemu-args", "root", "--libvirt", "--libvirt-version=9.2",
                      "--gateway", gateway).stdout
    disk = re.search("<disk .*</disk>", xml, re.DOTALL)[0]
    disk_arguments = "".join(re.findall("<qemu:arg .*/>", xml))
    memory_arguments = "".join(f"<qemu:arg value='{argument}'/>" for argument in (
        "-m", f"{MEMORY_KIB}k", "-object", f"memory-backend-ram,id=ram,size={MEMORY_KIB}k",
        "-machine", "memory-backend=ram"))  # These replace <memory>, which libvirt rounds to MiB.
    path = directory / f"{gateway}.xml"
    path.write_text(f"""<domain type='qemu'>
      <name>vm</name><uuid>00000000-0000-4000-8000-000000000001</uuid>
      <memory unit='MiB'>1</memory>
      <os><type arch='x86_64'>hvm</type><kernel>{get_kernel()}</kernel>
        <initrd>{directory}/initramfs</initrd><cmdline>{KERNEL_ARGUMENTS}</cmdline></os>
      <devices>
        <serial type='unix'><source mode='connect' path='{directory}/console'/></serial>
        <memballoon model='none'/><controller type='usb' model='none'/>
        {disk if element == 'disk' else ''}
      </devices>
      <qemu:commandline xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
        {memory_arguments}{disk_arguments if element == 'commandline' else ''}
      </qemu:commandline></domain>""")
    return path


# Debian 12's libvirt ignores the <reconnect> of a <disk> element.
@pytest.mark.parametrize(("element", "restarts_gateways"), [
    ("disk", False), ("commandline", False), ("commandline", True)])
def test_guest_migrates_under_writes(make_cluster, libvirt_hosts, work_directory, element,
                                     restarts_gateways):
    gateways = ["gateway-1", "gateway-2"]
    cluster = make_cluster(gateways=2, capacity="256M")
    nbd_uri = cluster.create_volume("root", "128M")
    domain_files = [write_domain_file(cluster, work_directory, gateway, element)
                    for gateway in gateways]
    build_initramfs(work_directory / "initramfs")
    with socket.create_server(str(work_directory / "console"), family=socket.AF_UNIX) as listener:
        def accept_console():
            with listener.accept()[0] as connection:
                connection.settimeout(TIMEOUT_SECONDS)
                return GuestConsole(connection.makefile("rw", errors="replace"))

        libvirt_hosts[0].run("create", domain_files[0])
        console = accept_console()
        console.read_result()
        start_file_writer(console)
        for index in range(MIGRATION_COUNT):
            source, target = libvirt_hosts[index % 2], libvirt_hosts[1 - index % 2]
            if restarts_gateways:
                cluster.kill(*gateways)
                cluster.start(*gateways)
                for gateway in gateways:
                    wait_until_listening(cluster.get_nbd_uri("root", gateway))
            source.run("migrate", "--live", "--xml", domain_files[1 - index % 2], "vm", target.uri,
                       f"unix://{work_directory}/migration")
            console = accept_console()
            wait_for_writes(console)
            assert target.run("domstate", "vm").stdout.strip() == "running"
    check_files(console)
    check_image(nbd_uri, work_directory / "disk.img")
