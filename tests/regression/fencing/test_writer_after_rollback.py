"""The rightful writer of a volume must still write after a return to an older disk."""
import time

import pytest

from fencing_support import create_tls_volume
from harness import HEAL_TIMEOUT, require_condition, wait_until
from test_rollback_removes_fence import copy_store


@pytest.mark.parametrize("case", ["tls_restart", "attach", "control_tls", "control_local_restart",
                                  "control_unwritten"])
def test_only_vm_writes_after_confirm(start_cluster, case):
    """A disk image is saved. The only VM is then restarted, or named by `volume attach`."""
    cluster = start_cluster(server_count=5)
    tls_options = create_tls_volume(cluster)["host"]
    options = tls_options if "tls" in case else ()
    machine = cluster.start_vm("v", "gateway-1", *options)
    machine.write_block("O")
    head, *_ = chain = cluster.get_chain("v")
    time.sleep(1.5)
    copy_store(cluster.get_store_path(head), cluster.directory / "old-store")
    if case.endswith(("restart", "unwritten")):
        machine.quit_process()
        time.sleep(1)
        machine = cluster.start_vm("v", "gateway-1", *options)
    elif case == "attach":
        cluster.run_command("volume", "attach", "v", "gateway-1")
    if case != "control_unwritten":
        machine.write_block("N")
    time.sleep(4)

    cluster.kill(*chain)
    copy_store(cluster.directory / "old-store", cluster.get_store_path(head))
    cluster.start(head)
    time.sleep(3)
    require_condition(wait_until(lambda: cluster.try_command("volume", "confirm", "v", head),
                                 HEAL_TIMEOUT), "volume confirm is refused")
    require_condition(machine.read_character() == "O", "the volume did not resume from the image")
    assert machine.try_write("M"), f"output={machine.output!r}"
