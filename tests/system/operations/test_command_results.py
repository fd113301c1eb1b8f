"""A command succeeds only if it did what its output says."""

import pytest

from cluster import CATENA, get_error_line, run_program

pytestmark = pytest.mark.host_environment


def test_deletion_counts_only_existing_volumes(cluster):
    cluster.create_volume("v", "1M", "--count", 2)
    assert cluster.run("volume", "delete", "v", "--count", 5).stdout == (
        "Deleted 2 volumes; the other 3 of v0 to v4 did not exist\n")
    cluster.create_volume("v", "1M", "--count", 2)
    assert cluster.run_json("volume", "delete", "v", "--count", 5) == {"deleted_count": 2}


def test_mistyped_name_is_an_error(cluster):
    assert "'acme'" in cluster.run_failing("volume", "list", "--tenant", "acme")
    assert "storage-99" in cluster.run_failing("server", "add", "storage-99")
    assert len(cluster.run_json("server", "list")) == 4


def test_output_that_cannot_be_written_is_an_error(cluster):
    result = run_program("sh", "-c", '"$0" server list --json >/dev/full', CATENA,
                         env=cluster.environment, check=False)
    assert "No space left" in get_error_line(result)
