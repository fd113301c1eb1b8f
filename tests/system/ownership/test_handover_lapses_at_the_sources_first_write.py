"""Promise (docs/live-migration.md): if the target reads the disk before the switch, as with qcow2,
start it, run `volume handover` and migrate. (docs/nbd.md): a handover lapses only if a third client
writes first, and at an attach.

If the source has not written this disk yet, as after an earlier migration or with a data disk that
it has only read, its first write during the migration ends the handover. The target gets EPERM
after the switch, and the guest pauses.

Cause: OwnerTable::is_handover_valid compares the handover with first_write_index, so it takes any
client other than the last writer for a third one, also one that was connected before the target.
"""
import pytest

from ownership_support import create_volume, start_reader, start_writer


@pytest.mark.open_bug("source_has_only_read")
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
