"""Open bug: the target of an outdated machine's migration is a new export, which may write."""
import contextlib

import pytest

from harness import BLOCK_SIZE, make_block
from raw_nvme import Controller, NvmeError

pytestmark = pytest.mark.host_environment


@pytest.mark.open_bug
@pytest.mark.parametrize("options", [[], ["--handover"]], ids=["plain", "handover"])
def test_target_does_not_overwrite_what_its_source_has_not_seen(cluster, options):
    """QEMU sends nothing to the device of a source that has only read."""
    cluster.create_volume("v", "16M")
    source, owner = (Controller(cluster.run_json("nvme", "create", "v", host))
                     for host in ("source", "owner"))
    source.read(BLOCK_SIZE)
    owner.write(make_block("N"))
    cluster.run("nvme", "delete", "v", "owner")
    target = Controller(cluster.run_json("nvme", "create", "v", "target", *options))

    with contextlib.suppress(NvmeError):
        target.write(make_block("X"))

    assert target.read(BLOCK_SIZE) == make_block("N")
