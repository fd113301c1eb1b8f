"""A machine whose held write has failed cannot be migrated beside the owner, or after its write."""
import concurrent.futures

from cluster import wait_until
from ownership_support import HOLD_TIMEOUT, PausedQemu, create_volume, get_arguments, start_writer


def test_migration_fails_after_a_refused_write(cluster):
    """A second start of a machine has its write refused after 60 s if the owner is idle."""
    create_volume(cluster)
    owner = start_writer(cluster, "A", gateway="gateway-2")
    sources = [PausedQemu(cluster, get_arguments(cluster)) for _ in range(2)]
    for source in sources:
        source.read_block()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(lambda source: source.write_block("X"), sources))
    wait_until(lambda: cluster.get_metric("gateway-1", "gateway_errors_total") == len(sources),
               "both writes were refused", timeout=HOLD_TIMEOUT)

    assert sources[0].migrate_machine() == "failed"
    owner.write_block("N")
    owner.quit_process()
    assert sources[1].migrate_machine() == "failed"
