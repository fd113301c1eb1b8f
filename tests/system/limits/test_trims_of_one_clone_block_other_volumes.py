"""One guest's trims leave the other volumes a share of the map, for trims and for catch-ups."""
import errno
import time

import pytest

from harness import BLOCK_SIZE, make_block, require_condition
from limit_support import trim_alternate_blocks

# A store of 64 MiB has pages for about 495,000, of which one volume gets a sixth.
CLONE_TRIM_COUNTS = [pytest.param(300_000, id="control"), pytest.param(600_000, id="exhausted")]
VICTIM_TRIM_COUNT = 1000


def create_victim(cluster):
    cluster.run_command("tenant", "create", "other")
    cluster.run_command("volume", "create", "victim", "--size", "1G", "--tenant", "other")
    client = cluster.connect_client("victim")
    client.write_data(bytes([1]) * 64 * BLOCK_SIZE, 0)
    cluster.run_command("snapshot", "create", "victim@nightly")
    return client


def trim_empty_clone(cluster, trim_count):
    cluster.run_command("volume", "create", "image", "--size", "8G")
    cluster.run_command("snapshot", "create", "image@base")
    cluster.run_command("volume", "clone", "image@base", "clone")
    error = trim_alternate_blocks(cluster.connect_client("clone"), 0, trim_count)
    require_condition(error in (0, errno.ENOSPC), f"a trim of the clone failed with errno={error}")
    time.sleep(2)  # Until the servers have reported their space.
    free_fraction = cluster.get_status()["space"]["lowest_free_fraction"]
    require_condition(free_fraction > 0.7, f"free_fraction={free_fraction}")


@pytest.mark.parametrize("clone_trim_count", CLONE_TRIM_COUNTS)
def test_other_tenant_can_trim(cluster, clone_trim_count):
    victim = create_victim(cluster)
    trim_empty_clone(cluster, clone_trim_count)

    assert trim_alternate_blocks(victim, 1024, VICTIM_TRIM_COUNT) == 0


@pytest.mark.parametrize("clone_trim_count", CLONE_TRIM_COUNTS)
def test_other_tenant_regains_three_copies_after_a_restart(cluster, clone_trim_count):
    victim = create_victim(cluster)
    require_condition(trim_alternate_blocks(victim, 1024, VICTIM_TRIM_COUNT) == 0, "a trim failed")
    trim_empty_clone(cluster, clone_trim_count)

    cluster.kill("storage-3")
    victim.write_data(make_block("x"), 0)
    cluster.start("storage-3")

    assert cluster.wait_for_health(), cluster.run_command("status")
