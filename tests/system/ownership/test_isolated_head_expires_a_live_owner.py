"""A head that is cut off from its chain does not count that time as the silence of the owner."""
import time

import pytest

from harness import IO_TIMEOUT
from ownership_support import create_volume, start_reader, start_writer, wait_until_held
from packet_filter import end_partition, list_hosts, start_partition

PARTITION_SECONDS = 40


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
