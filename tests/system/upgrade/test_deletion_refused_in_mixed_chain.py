"""An unforced deletion succeeds while a volume's servers run both 0.3.0 and this version.

Only the new servers report `newest_reader_number`, and the leader must not take that difference for
a new reader. The controls have a chain of one version.
"""
import pytest

from harness import (CATENA_0_3_0_BINARY, CATENA_BINARY, CONFIG_NODES, IO_TIMEOUT,
                     require_condition, wait_until)

SERVERS = ["storage-1", "storage-2", "storage-3"]


@pytest.mark.parametrize("upgraded_count", [0, 3, 1], ids=["old_chain", "new_chain", "mixed_chain"])
def test_volume_whose_reader_has_exited_is_deleted(start_cluster, upgraded_count):
    cluster = start_cluster(binary=CATENA_0_3_0_BINARY)
    cluster.binary = CATENA_BINARY
    nodes = ["gateway-1", "gateway-2", *CONFIG_NODES[:3], *SERVERS[:upgraded_count]]
    cluster.stop(*nodes)
    cluster.start(*nodes)
    require_condition(cluster.wait_for_health(), f"not healthy after the upgrade of {nodes}")
    cluster.run_command("volume", "create", "v", "--size", "1M")
    reader = cluster.start_vm("v")
    require_condition(reader.read_character() == "\0", f"the read failed: output={reader.output!r}")
    reader.quit_process()
    require_condition(
        wait_until(lambda: not cluster.run_json("volume", "show", "v")["attached_gateways"],
                   IO_TIMEOUT), "the reader is still attached")

    result = cluster.run_process("volume", "delete", "v")
    assert result.returncode == 0, result.stderr
