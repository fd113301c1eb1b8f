"""A 404 of a DELETE is an error, also after a 504."""
import os
import signal
import threading

import pytest

from metadata_support import ETCD_NODES

IS_PAUSED = pytest.mark.parametrize("is_paused", [True, False], ids=["etcd_paused", "control"])
PAUSE_SECONDS = 12  # The leader steps down after 10 s.


def run_during_etcd_pause(cluster, is_paused, *arguments):
    process_ids = [cluster.get_node(node)["pid"] for node in ETCD_NODES] if is_paused else []

    def send_signal(signal_number):
        for process_id in process_ids:
            os.kill(process_id, signal_number)

    timer = threading.Timer(PAUSE_SECONDS if is_paused else 0, send_signal, [signal.SIGCONT])
    send_signal(signal.SIGSTOP)
    timer.start()
    result = cluster.run_process(*arguments)
    timer.join()
    return result


@IS_PAUSED
def test_revocation_of_unknown_identity_fails(cluster, is_paused):
    """A mistyped identity must not be reported as revoked while the intended one stays valid."""
    cluster.run_command("credential", "create", "laptop", "--tenant", "default")
    result = run_during_etcd_pause(cluster, is_paused, "credential", "revoke", "latpop")
    assert result.returncode == 1, result.stdout
