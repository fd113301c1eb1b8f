"""Promise (docs/nbd.md, Changing a volume that is in use): only requests over a limit wait.

A backup of a snapshot with large requests is killed. The machine's next read of 1 KiB waits for
over 10 s, although no other client exists. A killed reader of the volume itself delays
nothing.

Cause: SnapshotAttachment submits its reads and prepayments as internal requests, which belong to
no attachment, so VolumeClient::abandon_requests never cancels them. They stay ahead in
waiting_reads_, and are charged to the bandwidth limit.
"""
import time

import nbd
import pytest

from ownership_support import get_socket_uri, start_writer, wait_for_connection_count

REQUEST_SIZE = 32 << 20
READ_TIMEOUT = 10


@pytest.mark.open_bug("snapshot")
@pytest.mark.parametrize("export", ["v@s", "v"], ids=["snapshot", "control"])
def test_killed_reader_uses_no_bandwidth(cluster, export):
    cluster.run_command("volume", "create", "v", "--size", REQUEST_SIZE)
    machine = start_writer(cluster, "A")
    cluster.run_command("snapshot", "create", "v@s")
    cluster.run_command("volume", "update", "v", "--bandwidth-limit", "1M", "--burst-seconds", 0)

    reader = nbd.NBD()
    reader.connect_uri(get_socket_uri(cluster).replace("/v?", f"/{export}?"))
    reader.aio_pread(nbd.Buffer(REQUEST_SIZE), 0)
    time.sleep(1)
    del reader
    wait_for_connection_count(cluster, 1)

    assert machine.read_character(READ_TIMEOUT) == "A", f"no reply within {READ_TIMEOUT} s"
