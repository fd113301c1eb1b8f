"""Promise (docs/nbd.md, Limits): a negotiation is closed after 30 s.

A client that asks NBD_OPT_INFO about volumes of different gateway threads, as `nbdinfo --list`
does, negotiates without limit.

Cause: each transfer to another thread creates a new Negotiation, whose start_limits starts the 30 s
again, and which is the newest again for Server::limit_negotiations.
"""
import contextlib
import itertools
import time

import pytest

from raw_nbd import RawClient, encode_string

OPTION_INFO = 6
NEGOTIATION_TIMEOUT = 30


@pytest.mark.open_bug("several_threads")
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
