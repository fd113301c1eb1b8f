"""The XML of `catena volume qemu-args --libvirt`, in two libvirt daemons that act as two hosts."""

from xml.etree import ElementTree

import pytest

from cluster import GIB, run_program, wait_until

pytestmark = pytest.mark.host_environment


@pytest.mark.parametrize("element", ["disk", "commandline"])
def test_domain_with_tls_is_resized_migrated_and_backed_up(cluster, libvirt_hosts, work_directory,
                                                           element):
    cluster.create_volume("data", "1G")
    cluster.run("credential", "create", "vm", "--tenant", "default")
    cluster.run("tenant", "certificate", "vm", "--dir", work_directory / "tls")
    xml = cluster.run("volume", "qemu-args", "data", "--libvirt", "--libvirt-version=9.2",
                      "--tls-dir", work_directory / "tls").stdout
    disk, commandline = (ElementTree.tostring(child, encoding="unicode")
                         for child in ElementTree.fromstring(f"<domain>{xml}</domain>"))
    (work_directory / "vm.xml").write_text(
        "<domain type='qemu'><name>vm</name><memory unit='MiB'>32</memory>"
        # Debian 12's libvirt ignores <reconnect>, so a read by the firmware during the resize
        # would pause the domain. The menu keeps the firmware from reading.
        "<os><type arch='x86_64'>hvm</type><bootmenu enable='yes' timeout='65535'/></os>"
        f"<devices>{disk if element == 'disk' else ''}</devices>"
        f"{commandline if element == 'commandline' else ''}</domain>")
    source, target = libvirt_hosts
    source.run("create", work_directory / "vm.xml")
    source.write_block(0, 1)

    cluster.run("volume", "resize", "data", "--size", "2G", "--reconnect")
    resize = ["blockresize", "vm", "vda", "2G"] if element == "disk" else [
        "qemu-monitor-command", "vm", "block_resize",
        f'"node-name":"{source.get_disk()["inserted"]["node-name"]}"', f'"size":{2 * GIB}']

    def try_resize():
        source.write_block(0, 1)  # QEMU reconnects with its next request.
        source.run(*resize, check=False)
        return source.get_disk()["inserted"]["image"]["virtual-size"] == 2 * GIB

    wait_until(try_resize, "QEMU has the new size")
    source.write_block(GIB, 2)
    assert source.run("domstate", "vm").stdout.strip() == "running"

    source.run("migrate", "--live", "vm", target.uri, f"unix://{work_directory}/migration")
    assert target.run("domstate", "vm").stdout.strip() == "running"
    target.write_block(GIB + 4096, 3)

    image = work_directory / "backup.qcow2"
    target.call_monitor("drive-backup", device=target.get_disk()["inserted"]["node-name"],
                        sync="full", format="qcow2", target=str(image),
                        **{"job-id": "backup", "auto-dismiss": False})
    wait_until(lambda: target.call_monitor("query-jobs")[0]["status"] == "concluded",
               "the backup has ended")
    target.call_monitor("job-dismiss", id="backup")
    cluster.run("volume", "import", "restored", image)
    for volume in ("data", "restored"):
        with cluster.connect(volume) as handle:
            assert handle.pread(4096, 0) == b"\1" * 4096
            assert handle.pread(8192, GIB) == b"\2" * 4096 + b"\3" * 4096


def start_domain(cluster, host, directory):
    """Starts a domain with the first element that is printed for the installed libvirt."""
    xml = cluster.run("volume", "qemu-args", "data", "--libvirt",
                      "--tls-dir", directory / "tls").stdout
    child = ElementTree.fromstring(f"<domain>{xml}</domain>")[0]
    element = ElementTree.tostring(child, encoding="unicode")
    (directory / "vm.xml").write_text(
        "<domain type='qemu'><name>vm</name><memory unit='MiB'>32</memory>"
        "<os><type arch='x86_64'>hvm</type></os>"
        f"{f'<devices>{element}</devices>' if child.tag == 'disk' else element}</domain>")
    host.run("create", directory / "vm.xml")


def test_domain_survives_a_gateway_restart_and_a_credential_rotation(cluster, libvirt_hosts,
                                                                     work_directory):
    """Follows "Rotating a tenant's credential" in docs/deployment.md."""
    def create_credential(identity):
        cluster.run("credential", "create", identity, "--tenant", "default")
        cluster.run("tenant", "certificate", identity, "--dir", work_directory / "tls")

    def wait_for_clients(**expected_counts):
        wait_until(lambda: {entry["identity"]: entry["client_count"] for entry in
                            cluster.run_json("credential", "list")} == expected_counts,
                   f"the credentials have the clients {expected_counts}")

    cluster.create_volume("data", "1G")
    create_credential("old")
    source, target = libvirt_hosts
    start_domain(cluster, source, work_directory)
    source.write_block(0, 1)
    create_credential("new")
    wait_for_clients(old=1, new=0)

    cluster.kill("gateway-1")
    cluster.start("gateway-1")
    assert "has 1 client" in cluster.run_failing("credential", "revoke", "old")
    source.write_block(4096, 2)

    source.run("migrate", "--live", "vm", target.uri, f"unix://{work_directory}/migration")
    wait_for_clients(old=0, new=1)
    cluster.run("credential", "revoke", "old")
    target.write_block(8192, 3)
    assert target.run("domstate", "vm").stdout.strip() == "running"
    with cluster.connect("data") as handle:
        assert handle.pread(3 * 4096, 0) == b"".join(bytes([byte]) * 4096 for byte in (1, 2, 3))


def test_disk_element_is_printed_only_for_a_libvirt_that_reconnects(cluster, work_directory):
    cluster.create_volume("data")
    arguments = ["volume", "qemu-args", "data", "--libvirt"]
    for version, has_disk in (("9.0.0", False), ("9.2", True), ("11.3.0", True)):
        xml = cluster.run(*arguments, "--libvirt-version", version).stdout
        assert ("<disk " in xml) == has_disk
    installed_version = run_program("virsh", "--version").stdout.strip()
    assert cluster.run(*arguments).stdout == cluster.run(
        *arguments, "--libvirt-version", installed_version).stdout
    assert "not a version" in cluster.run_failing(*arguments, "--libvirt-version", "new")
    cluster.environment["PATH"] = str(work_directory)
    assert "<disk " not in cluster.run(*arguments).stdout
