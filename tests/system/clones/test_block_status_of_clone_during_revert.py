"""BLOCK_STATUS of a clone reports a block as a hole of zeroes that held data at every moment.

Promise: an answer is never wrong, and any client may read during a revert.

The block has the parent's data before its write and after the revert, and the clone's own data in
between. The gateway asks the clone's chain twice, for its changes and then for its allocation. If
a revert commits between the two, the block counts as changed and as unallocated, which means
trimmed. A copy tool then skips it. No fault is needed.

Cause: `ViewReader::query_allocation` in src/gateway/view_reader.cc.
"""
import collections
import multiprocessing
import time

import nbd
import pytest

from harness import BLOCK_SIZE, make_block, require_condition

DURATION = 30
QUEUE_DEPTH = 32


def count_block_states(uri, stop_event, results):
    """Runs as a process of its own, so that it is not the writer's client."""
    handle, counts = nbd.NBD(), collections.Counter()
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(uri)

    def count_extent(context, offset, extents, error):
        counts["zero" if extents[1] & nbd.STATE_ZERO else "data"] += 1
        if counts["zero"]:
            stop_event.set()

    while not stop_event.is_set():
        while handle.aio_in_flight() < QUEUE_DEPTH:
            handle.aio_block_status(BLOCK_SIZE, 0, count_extent, lambda error: 1)
        handle.poll(100)
    results.put(counts)


@pytest.mark.open_bug("clone")
@pytest.mark.parametrize("is_clone", [True, False], ids=["clone", "control"])
def test_block_with_data_is_never_a_hole(cluster, is_clone):
    cluster.run_command("volume", "create", "image", "--size", "1M")
    with cluster.connect("image") as handle:
        handle.pwrite(make_block("A"), 0)
    volume = "clone" if is_clone else "image"
    if is_clone:
        cluster.run_command("snapshot", "create", "image@base")
        cluster.run_command("volume", "clone", "image@base", volume)
    cluster.run_command("snapshot", "create", f"{volume}@start")
    stop_event, results = multiprocessing.Event(), multiprocessing.Queue()
    reader = multiprocessing.Process(target=count_block_states, daemon=True, args=(
        cluster.get_nbd_uri(volume, "gateway-2"), stop_event, results))
    reader.start()

    deadline, revert_count = time.monotonic() + DURATION, 0
    while not stop_event.is_set() and time.monotonic() < deadline and revert_count < 60:
        with cluster.connect(volume) as handle:
            handle.pwrite(make_block("B"), 0)
        cluster.run_command("snapshot", "revert", f"{volume}@start")
        revert_count += 1
    stop_event.set()

    counts = results.get(timeout=DURATION)
    require_condition(counts["data"], "the reader got no answer")
    assert counts["zero"] == 0, f"counts={dict(counts)} revert_count={revert_count}"
