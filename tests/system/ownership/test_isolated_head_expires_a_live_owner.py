"""Promise (docs/nbd.md, Ownership): an owner is released only if its gateway does not answer for
30 s, which count only while the chain serves. A second start of a running machine pauses, and the
first one continues.

A second start's write is held. The host of the chain's head, which also runs that client's gateway,
is cut off for 40 s. The owner's gateway reaches the two other members and the config service all
the time. After the cut, the second start owns the volume and the running machine gets EPERM for
good.

Cause: a HELD reply appends no record, so an isolated head keeps answering ACQUIRE although its
chain cannot serve, and OwnerMonitor::record_wait counts its own isolation as the owner's silence.
Its records of the release and the acquisition commit once the network works again, without another
query of the owner.
"""
import time

import pytest

from harness import IO_TIMEOUT
from ownership_support import create_volume, start_reader, start_writer, wait_until_held
from packet_filter import end_partition, list_hosts, start_partition

PARTITION_SECONDS = 40


@pytest.mark.open_bug("head")
@pytest.mark.parametrize("member_index", [0, 2], ids=["head", "control"])
def test_running_vm_keeps_its_volume(cluster, member_index):
    create_volume(cluster)
    owner = start_writer(cluster, "A")
    second_vm = start_reader(cluster, gateway="gateway-2")
    second_vm.start_write("X")
    wait_until_held(cluster, "gateway-2")

    isolated_hosts = list_hosts(cluster, cluster.get_chain("v")[member_index], "gateway-2")
    start_partition(isolated_hosts, set(list_hosts(cluster, "")) - set(isolated_hosts))
    time.sleep(PARTITION_SECONDS)
    end_partition()
    has_second_vm_written = second_vm.wait_for_write(IO_TIMEOUT)

    assert (has_second_vm_written, owner.try_write("B")) == (False, True), owner.output
