"""The requests of a killed snapshot reader use none of its volume's bandwidth limit."""
import time

import nbd
import pytest

from ownership_support import get_socket_uri, start_writer, wait_for_connection_count

REQUEST_SIZE = 32 << 20
READ_TIMEOUT = 10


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
