"""A raised `replace_delay` also postpones the copies of a server whose delay had expired."""
import time

import pytest

from harness import require_condition, wait_until
from metadata_support import fill_volume, get_status, require_status

OBSERVATION_SECONDS = 10


@pytest.mark.parametrize("has_expired", [False, True], ids=["control_before_expiry", "expired"])
def test_no_copy_starts_before_the_reported_time(start_cluster, has_expired):
    delay = "2s" if has_expired else "1m"
    cluster = start_cluster(server_count=4, settings=[f"recovery.replace_delay={delay}"])
    cluster.run_command("volume", "create", "v", "--size", "4M")
    fill_volume(cluster, "v", "A")
    require_condition(cluster.wait_for_health(), "not healthy before the fault")
    # The pause stands for the queue of a large zone, in which most copies have not started yet.
    cluster.run_command("recovery", "pause")
    cluster.kill(cluster.get_chain("v")[1])
    require_status(cluster, lambda status: status["servers"]["unreachable"] == 1, "an outage")
    time.sleep(4)
    cluster.run_command("recovery", "set", "recovery.replace_delay", "1h")
    time.sleep(1)
    require_condition(get_status(cluster)["recovery"]["new_copies_started"] == 0, "a copy started")

    report = cluster.run_process("status").stdout
    cluster.run_command("recovery", "resume")
    has_started = wait_until(lambda: get_status(cluster)["recovery"]["new_copies_started"] > 0,
                             OBSERVATION_SECONDS)
    assert not (has_started and "new copies start in 59m" in report), report
