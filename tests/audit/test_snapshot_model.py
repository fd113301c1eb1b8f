"""The check of a snapshot accepts each state during its command, and no other."""

import pytest

from snapshot_model import Write, is_valid_snapshot

BASE = [1, 2, 0, 0]
CONCURRENT_WRITES = [Write(range(1, 3), 3), Write(range(0, 1), 0), Write(range(3, 4), 4)]


@pytest.mark.parametrize("content", [BASE, [1, 2, 3, 0], [1, 3, 3, 0], [0, 3, 3, 0], [0, 3, 3, 4]])
def test_prefix_of_the_concurrent_writes_is_valid(content):
    assert is_valid_snapshot(content, BASE, CONCURRENT_WRITES)


@pytest.mark.parametrize("content", [[1, 0, 0, 0], [0, 3, 3, 5], [1, 3, 3, 4], [0, 2, 3, 0]],
                         ids=["lost_write", "later_write", "skipped_trim", "torn_earlier_write"])
def test_other_content_is_invalid(content):
    assert not is_valid_snapshot(content, BASE, CONCURRENT_WRITES)
