"""A machine that was restarted after its host's crash migrates without a long pause, also if it has
only read a disk since."""
import pytest

from harness import require_condition
from ownership_support import PausedQemu, create_volume, get_arguments, start_writer

MAX_DOWNTIME_MS = 15_000


@pytest.mark.parametrize("is_attached", [False, True], ids=["restart", "control"])
def test_restarted_machine_migrates_without_a_hold(cluster, is_attached):
    create_volume(cluster)
    owner = start_writer(cluster, "A")
    cluster.kill("gateway-1")
    owner.kill_process()
    if is_attached:
        cluster.run_command("volume", "attach", "v", "gateway-2")
    arguments = get_arguments(cluster, gateway="gateway-2")
    source = PausedQemu(cluster, arguments)
    source.read_block()
    cluster.start_qemu(arguments)

    require_condition(source.migrate_machine() == "completed", "the migration failed")

    assert source.call_monitor("query-migrate", {})["downtime"] < MAX_DOWNTIME_MS
