"""Measures an open loop through the crash or hang of one server, its return and its recovery."""

import os
import signal
import time
from dataclasses import replace

from systems import Measurement, NbdLoad, NbdSystem, Workload

ONSET_SECONDS = 1
FAULT_SECONDS = 3
RECOVERY_TIMEOUT_SECONDS = 120
POLL_SECONDS = 0.2


def measure_through_fault(system: NbdSystem, workload: Workload, seconds: float,
                          fault: signal.Signals) -> Measurement:
    """Sends SIGKILL or SIGSTOP to a server, and restarts or resumes it after FAULT_SECONDS.

    The latencies cover `seconds`, whether or not the recovery has ended by then. Each call hits
    the next server.
    """
    servers = system.servers
    assert servers is not None
    index = next(servers.fault_targets)
    load = NbdLoad(system.uris, workload.restrict_volumes(system.volumes), seconds)
    time.sleep(ONSET_SECONDS)
    os.kill(servers.pids[index], fault)
    time.sleep(FAULT_SECONDS)
    return_time = time.monotonic()
    if fault == signal.SIGKILL:
        servers.pids[index] = servers.restart(index)
    else:
        os.kill(servers.pids[index], signal.SIGCONT)
    while not servers.has_three_copies():
        if time.monotonic() > return_time + RECOVERY_TIMEOUT_SECONDS:
            load.process.kill()
            raise RuntimeError(f"server {index} has not recovered {RECOVERY_TIMEOUT_SECONDS} s "
                               f"after the end of {fault.name}")
        time.sleep(POLL_SECONDS)
    recovery_ms = 1000 * (time.monotonic() - return_time)
    return replace(load.wait_for_measurement(), recovery_ms=recovery_ms)
