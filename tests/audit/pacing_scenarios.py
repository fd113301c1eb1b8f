"""Slow servers, paced rejoins, and the backlog of volumes that resume."""

import concurrent.futures
import contextlib
import signal
import threading
import time
from typing import Iterator

from audit_run import AuditRun
from local_cluster import signal_processes
from operator_client import wait_until
from transient_faults import partition_nodes, pause_nodes, record_fault, stop_nodes

# A slow server runs for a moment between pauses, which are shorter than the failure timeout.
PAUSE_SECONDS = 0.5
RUN_SECONDS = 0.01
# The documented time for which a server is slow before its drain.
SLOW_SECONDS = 45
DRAIN_TIMEOUT_SECONDS = 2 * SLOW_SECONDS
# The target for the longest stall of a volume whose member fails.
RESUME_SECONDS = 5
# Their rejoins outnumber the chain changes that may start at once.
EMPTY_VOLUME_COUNT = 1100


@contextlib.contextmanager
def throttle_server(run: AuditRun, server: str,
                    pause_seconds: float = PAUSE_SECONDS) -> Iterator[None]:
    pids = [run.cluster.get_pids()[server]]
    stop_event = threading.Event()

    def pause_repeatedly() -> None:
        while not stop_event.wait(RUN_SECONDS):
            signal_processes(pids, signal.SIGSTOP)
            time.sleep(pause_seconds)
            signal_processes(pids, signal.SIGCONT)

    with (record_fault(run, "slow server", [server]),
          concurrent.futures.ThreadPoolExecutor() as executor):
        executor.submit(pause_repeatedly)
        try:
            yield
        finally:
            stop_event.set()


def wait_for_drain(run: AuditRun, server: str) -> None:
    wait_until(run.cluster.list_drained_servers, DRAIN_TIMEOUT_SECONDS, f"a drain of {server}")
    run.verify_drained_servers([server])
    wait_until(lambda: all(server not in chain for chain in run.cluster.get_chains().values()),
               DRAIN_TIMEOUT_SECONDS, f"{server} to leave its chains")


def drain_slow_servers(run: AuditRun) -> None:
    """Require each drain, but not early, and the second only after the first is cancelled."""
    first_server = run.choose_chain()[0]
    with throttle_server(run, first_server):
        time.sleep(SLOW_SECONDS - 5)
        run.verify_drained_servers([])
        wait_for_drain(run, first_server)
    run.wait_for_healing()
    second_server = run.choose_chain()[0]
    with throttle_server(run, second_server):
        time.sleep(SLOW_SECONDS + 15)
        run.verify_drained_servers([first_server])
        run.cluster.run_command("server", "add", first_server)
        wait_for_drain(run, second_server)
    run.wait_for_healing()
    run.cluster.run_command("server", "add", second_server)


def pace_rejoins(run: AuditRun) -> None:
    """Make the rate of chain changes the binding budget of the heal deadline."""
    cluster = run.cluster
    cluster.run_command("volume", "create", "empty", "--size", "1M", "--count", EMPTY_VOLUME_COUNT)
    run.wait_for_healing()
    cluster.run_command("recovery", "set", "recovery.chain_changes_per_minute", 10)
    victims = run.choose_nodes(3, "storage")
    with contextlib.ExitStack() as throttling:
        # The deadline must also hold while the guests' writes are slower than before the fault.
        with stop_nodes(run, victims):
            time.sleep(2)
            for server in sorted(set(cluster.list_nodes("storage")).difference(victims)):
                throttling.enter_context(throttle_server(run, server, RUN_SECONDS))
        run.wait_for_healing()
    cluster.run_command("recovery", "reset", "recovery.chain_changes_per_minute")
    cluster.run_command("volume", "delete", "empty", "--count", EMPTY_VOLUME_COUNT)


def resume_volumes(run: AuditRun) -> None:
    """Stall most volumes at once. Their backlogs must complete while the servers are away."""
    with run.random.choice([pause_nodes, partition_nodes])(run, run.choose_chain()[:2]):
        time.sleep(RESUME_SECONDS)
        with run.record_event("resumed", untouched_volumes=run.volumes, includes_backlog=True):
            time.sleep(3)
