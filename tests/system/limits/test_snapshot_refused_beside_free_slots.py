"""A server with many replicas must accept a snapshot while it has free replica slots.

Promises: docs/snapshots.md, Limits (one slot for each 256 KiB, up to 65,536; a snapshot is
refused without two of them), a server holds 8,192 replicas.

A store of 4 GiB has 16,384 slots. `ReplicaTable::make_space_status` caps `max_replica_count` at the
8,192 replicas that fit into a registration, and `SnapshotCatalog::check_slots` takes that figure
for the number of slots. From 8,184 replicas on, every snapshot of every volume of the server is
refused, although over 8,000 slots are free.
"""
import time

import pytest


@pytest.mark.open_bug("8184")
@pytest.mark.parametrize("volume_count", [pytest.param(8183, id="control"), 8184])
def test_snapshot_is_created(start_cluster, volume_count):
    cluster = start_cluster(capacity="4G")
    cluster.run_command("volume", "create", "v", "--size", "1G", "--count", volume_count)
    time.sleep(3)  # Until the servers have reported their replicas.

    result = cluster.run_process("snapshot", "create", "v0@nightly")

    assert result.returncode == 0, result.stderr
