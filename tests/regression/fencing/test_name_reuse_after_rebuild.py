"""A client of a deleted volume must not reach the next one after all records of it are lost."""
import re
import time

from fencing_support import restart_gateway
from metadata_support import rebuild_metadata_store, replace_metadata_store


def test_vm_does_not_reach_name_that_is_reused_after_a_rebuild(cluster):
    cluster.run_command("volume", "create", "v", "--size", "8M")
    plain_arguments = [re.sub('"export":"[^"]+"', '"export":"v"', argument)
                       for argument in cluster.get_qemu_arguments("v")]
    machine = cluster.start_qemu(plain_arguments)
    machine.write_block("A")
    cluster.run_command("volume", "delete", "v", "--force")
    time.sleep(2)
    replace_metadata_store(cluster, is_restored=False)
    time.sleep(5)  # Every server registers.
    rebuild_metadata_store(cluster)
    restart_gateway(cluster, loses_clients_file=True)
    cluster.run_command("volume", "create", "v", "--size", "8M")
    assert not machine.try_write("X")
    assert cluster.start_qemu(plain_arguments).try_write("B")
