"""Outages of many servers. An exclusion needs `--idle-volumes 2400 --capacity 512M`."""

import contextlib
import math

from audit_run import AuditRun
from scenarios import overlap_faults
from transient_faults import (TRANSIENT_FAULTS, choose_victims, partition_nodes, pause_nodes,
                              stop_nodes)


def cut_off_servers(run: AuditRun) -> None:
    """Start the outage, and in most cases a second fault while its exclusion is open."""
    servers = run.cluster.list_nodes("storage")
    victims = run.choose_nodes(math.ceil(0.3 * len(servers)), "storage")
    survivors = [server for server in servers if server not in victims]
    leader = run.cluster.get_leader()
    with contextlib.ExitStack() as second_fault:
        with run.random.choice([partition_nodes, partition_nodes, pause_nodes])(run, victims):
            run.sleep_randomly(0.2, 1.5)
            inject_fault, node_ids = run.random.choice([
                (None, []),
                (stop_nodes, run.random.sample(survivors, run.random.randint(1, len(survivors)))),
                (run.random.choice([stop_nodes, pause_nodes, partition_nodes]), [leader]),
                (stop_nodes, [leader, *run.random.sample(survivors, 2)]),
                (run.random.choice(TRANSIENT_FAULTS), choose_victims(run))])
            if inject_fault:
                second_fault.enter_context(inject_fault(run, node_ids))
            run.sleep_randomly(0, run.random.choice([1, 5]))
        run.sleep_randomly(0, 3)


def skip_missing_server(run: AuditRun) -> None:
    """Restart the zone without one server, resume its volumes, and return it among other faults."""
    server = run.choose_chain()[0]
    with stop_nodes(run, list(run.cluster.nodes)):
        run.cluster.start_nodes(set(run.cluster.nodes) - {server})
        run.repeat_command("server", "skip", server)
        run.wait_for_clients()
        overlap_faults(run, lambda: run.cluster.start_nodes([server]))
