"""A negotiation is closed after 30 s, also if it moves among the gateway's threads."""
import contextlib
import itertools
import time

import pytest

from raw_nbd import RawClient, encode_string

OPTION_INFO = 6
NEGOTIATION_TIMEOUT = 30


@pytest.mark.parametrize("volume_count", [8, 1], ids=["several_threads", "control"])
def test_negotiation_is_closed(start_cluster, volume_count):
    cluster = start_cluster(settings=["gateway.thread_count=4"])
    names = [f"v{index}" for index in range(volume_count)]
    uris = [cluster.create_volume(name, "16M") for name in names]
    client = RawClient(uris[0])
    deadline = time.monotonic() + NEGOTIATION_TIMEOUT + 15
    with contextlib.suppress(AssertionError, OSError):  # RawClient asserts that it is open.
        for name in itertools.cycle(names):
            client.call_option(OPTION_INFO, encode_string(name.encode()) + b"\0\0")
            if time.monotonic() > deadline:
                break
            time.sleep(2)
    assert time.monotonic() <= deadline, f"still open after {NEGOTIATION_TIMEOUT + 15} s"
