"""`credential revoke` needs --force beside a machine on a gateway that the leader cannot hear.

The gateway is cut off from the config service before the machine starts.
"""
import time

import nbd
import pytest

from harness import HELD_REQUEST_TIMEOUT, parse_qemu_arguments, require_condition
from metadata_support import has_problem, require_status
from ownership_support import create_volume, get_arguments, start_writer
from packet_filter import list_hosts, start_partition

REPORT_SECONDS = 3  # A gateway reports once a second.


@pytest.mark.parametrize("is_reported", [False, True], ids=["unreported_client", "control"])
def test_unforced_revocation_stops_no_machine(cluster, is_reported):
    create_volume(cluster)
    arguments = get_arguments(cluster, "local_tls")
    machine = start_writer(cluster, "A", "local_tls" if is_reported else "unix")
    if not is_reported:
        machine.quit_process()
    time.sleep(REPORT_SECONDS)
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "config"))
    if not is_reported:
        machine = cluster.start_qemu(arguments)
        machine.write_block("A")
    require_status(cluster, lambda status: has_problem(status, "gateway_unreachable"),
                   "the gateway is unreachable")

    is_revoked = cluster.try_command("credential", "revoke", "host")
    time.sleep(REPORT_SECONDS)

    assert machine.try_write("B", HELD_REQUEST_TIMEOUT), f"{is_revoked=}"


def test_unforced_revocation_stops_no_snapshot_reader(cluster):
    """A snapshot's reader is no client of the volume. ClientGuardTest has the control."""
    create_volume(cluster)
    start_writer(cluster, "A", "local_tls").quit_process()
    cluster.run_command("snapshot", "create", "v@s")
    options = parse_qemu_arguments(get_arguments(cluster, "local_tls"))[1]
    time.sleep(REPORT_SECONDS)
    start_partition(list_hosts(cluster, "gateway-1"), list_hosts(cluster, "config"))
    reader = nbd.NBD()
    reader.set_tls(nbd.TLS_REQUIRE)
    reader.set_tls_username("host")
    reader.set_tls_psk_file(str(cluster.directory / "keys.psk"))
    reader.set_export_name("v@s")
    reader.connect_unix(options["server"]["path"])
    require_condition(reader.pread(1024, 0).startswith(b"A"), "the snapshot lacks the write")

    assert not cluster.try_command("credential", "revoke", "host")
