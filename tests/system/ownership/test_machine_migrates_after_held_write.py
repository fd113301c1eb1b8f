"""An outdated machine cannot be migrated once one of its writes was refused, for any cause."""
from cluster import wait_until
from ownership_support import HOLD_TIMEOUT, PausedQemu, create_volume, get_arguments, start_writer


def test_migration_fails_after_a_refused_write(cluster):
    """A second start of a machine has its write refused after 60 s if the owner is idle."""
    create_volume(cluster)
    owner = start_writer(cluster, "A", gateway="gateway-2")
    source = PausedQemu(cluster, get_arguments(cluster))
    source.read_block()
    source.write_block("X")
    log_path = cluster.directory / "logs/gateway-1.log"
    wait_until(lambda: "first failed request" in log_path.read_text(), "the write was refused",
               timeout=HOLD_TIMEOUT)
    assert source.migrate_machine() == "failed"
    owner.write_block("N")
    owner.quit_process()

    assert source.migrate_machine() == "failed"
