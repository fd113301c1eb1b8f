"""A store that version 0.3.0 has filled with map pages is writable once no snapshot is left."""
import pytest

from cluster import extract_fixture
from harness import convert_setup_errors, wait_until

MERGE_TIMEOUT = 30


@pytest.mark.parametrize("deleted_names", ["ba", "ab"], ids=["newest_first", "oldest_first"])
def test_deletion_of_all_snapshots_frees_the_store(empty_cluster, deleted_names):
    """200 blocks were written before each of v@a and v@b, and then parts of blocks were trimmed."""
    cluster = empty_cluster
    with convert_setup_errors():
        extract_fixture("full-store-with-two-snapshots", cluster.directory)
    cluster.up()

    def has_free_space():
        return cluster.get_status()["space"]["lowest_free_fraction"] > 0.1

    for name in deleted_names:
        cluster.run_command("snapshot", "delete", f"v@{name}")
        is_freed = wait_until(has_free_space, MERGE_TIMEOUT if name == deleted_names[-1] else 5)

    assert is_freed, cluster.run_process("status").stdout
