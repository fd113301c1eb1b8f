"""A volume that has used its share of the map can shrink it by trimming everything."""
import errno

import nbd
import pytest

from harness import make_block, require_condition
from limit_support import trim_alternate_blocks

VOLUME_SIZE = 1 << 30


# The share of a volume on a server of 8 MiB is about 18,000.
@pytest.mark.parametrize("trim_count, expected_error", [(10_000, 0), (50_000, errno.ENOSPC)],
                         ids=["control", "trigger"])
def test_trim_of_the_whole_volume_succeeds(start_cluster, trim_count, expected_error):
    cluster = start_cluster(capacity="8M")
    cluster.run_command("volume", "create", "v", "--size", VOLUME_SIZE)
    cluster.run_command("snapshot", "create", "v@s")
    client = cluster.connect_client("v")
    client.write_data(make_block("a") * 64, 0)
    error = trim_alternate_blocks(client, 100, trim_count)
    require_condition(error == expected_error, f"the trims ended with errno={error}")

    try:
        client.handle.trim(VOLUME_SIZE, 0)
        error = 0
    except nbd.Error as failure:
        error = failure.errnum
    assert error == 0, cluster.run_process("status").stdout
