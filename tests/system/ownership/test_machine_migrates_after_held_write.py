"""An outdated machine cannot be migrated once one of its writes was refused, for any cause."""
import pytest

from cluster import wait_until
from ownership_support import HOLD_TIMEOUT, PausedQemu, create_volume, get_arguments, start_writer


@pytest.mark.open_bug
def test_migration_fails_after_a_refused_write(cluster):
    """A second start of a machine has its write refused after 60 s if the owner is idle."""
    create_volume(cluster)
    owner = start_writer(cluster, "A", gateway="gateway-2")
    source = PausedQemu(cluster, get_arguments(cluster))
    source.call_monitor("human-monitor-command", {
        "command-line": 'qemu-io -d /machine/peripheral-anon/device[0]/virtio-backend "read 0 4k"'})
    source.write_block("X")
    log_path = cluster.directory / "logs/gateway-1.log"
    wait_until(lambda: "first failed request" in log_path.read_text(), "the write was refused",
               timeout=HOLD_TIMEOUT)
    owner.write_block("N")
    owner.quit_process()

    source.call_monitor("migrate", {"uri": "exec:cat >/dev/null"})

    def get_final_status():
        status = source.call_monitor("query-migrate", {})["status"]
        return status if status in ("completed", "failed") else None

    assert wait_until(get_final_status, "the migration has ended") == "failed"
