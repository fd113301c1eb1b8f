"""A handover outlasts the first write of the migration's source, which had only read until then."""
import pytest

from ownership_support import create_volume, start_reader, start_writer


@pytest.mark.parametrize("has_written", [False, True], ids=["source_has_only_read", "control"])
def test_target_writes_after_the_migration(cluster, has_written):
    create_volume(cluster)
    start_writer(cluster, "A").quit_process()
    source = start_reader(cluster)
    if has_written:
        source.write_block("B")
    target = start_reader(cluster, gateway="gateway-2")
    cluster.run_command("volume", "handover", "v", "gateway-2")

    source.write_block("C")
    source.quit_process()

    assert target.try_write("D"), target.output
