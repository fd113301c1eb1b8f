"""Changes of the metadata around checkpoints in etcd and rebuilds of the config store."""

import concurrent.futures
import secrets
import threading
from typing import Any

from admin_connection import AdminConnection
from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from operator_client import wait_until
from scenarios import rebuild_config, restart_on_disk, wait_for_rollback_report, wipe_nodes
from space_scenarios import create_fillers, fill_volume
from transient_faults import TRANSIENT_FAULTS, record_fault, stop_nodes

CREDENTIALS_PER_TENANT = 64
# Each credential rewrites its tenant's record, so this many fill the log of 4 MiB twice.
MINIMUM_CREDENTIAL_COUNT = 2500
# Well below the 4 MiB of names that a zone holds.
MAXIMUM_TENANT_COUNT = 120
TENANT_PREFIX = "checkpoint"
FAULT_COUNT = 5
FILLER_COUNT = 8


def create_credentials(run: AuditRun, identities: list[str],
                       stop_event: threading.Event) -> None:
    """Append each acknowledged credential to `identities`. Their names do not compress."""
    connection = AdminConnection(run.cluster)
    for index in range(MAXIMUM_TENANT_COUNT):
        tenant = f"{TENANT_PREFIX}{index}"
        connection.set_expected_id(run.create_tenant(tenant))
        for _ in range(CREDENTIALS_PER_TENANT):
            if stop_event.is_set():
                return
            body = {"tenant": tenant, "identity": "c" + secrets.token_urlsafe(90)}
            if connection.send_request("POST", "/v1/credentials", body):
                identities.append(body["identity"])


def list_tenants(run: AuditRun) -> list[Any]:
    return [tenant for tenant in run.cluster.get_json("tenant", "list")
            if tenant["name"].startswith(TENANT_PREFIX)]


def restart_config_replicas(run: AuditRun) -> None:
    """Make every replica load its state from etcd."""
    with stop_nodes(run, run.cluster.list_nodes("config")):
        pass
    run.wait_for_healing()


def fail_config_during_checkpoints(run: AuditRun) -> None:
    cluster = run.cluster
    identities: list[str] = []
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor() as executor:
        client = executor.submit(create_credentials, run, identities, stop_event)
        try:
            for _ in range(FAULT_COUNT):
                leader = cluster.get_leader()
                victims = run.random.choice([[leader], [leader, leader.replace("config", "etcd")],
                                             run.choose_nodes(2, "etcd")])
                run.sleep_randomly(0, 2)
                with run.random.choice(TRANSIENT_FAULTS)(run, victims):
                    run.sleep_randomly(0, 2)
            wait_until(lambda: len(identities) >= MINIMUM_CREDENTIAL_COUNT or client.done(),
                       HEAL_TIMEOUT_SECONDS, f"{MINIMUM_CREDENTIAL_COUNT} credentials")
        finally:
            stop_event.set()
        client.result()
    restart_config_replicas(run)
    tenants = list_tenants(run)
    missing = set(identities).difference(*(tenant["credentials"] for tenant in tenants))
    if missing or len(identities) < MINIMUM_CREDENTIAL_COUNT:
        run.record_failure(f"{len(missing)} of {len(identities)} acknowledged credentials are lost")
    for tenant in tenants:
        cluster.run_command("tenant", "delete", tenant["name"])
    restart_config_replicas(run)
    if tenants := list_tenants(run):
        run.record_failure(f"{len(tenants)} deleted tenants have reappeared")


def create_volumes_after_rebuilds(run: AuditRun) -> None:
    """Create volumes after a rebuild that cannot know the ids of the deleted ones."""
    members = run.cluster.list_nodes("etcd")
    for _ in range(2):
        with record_fault(run, "config store loss", members):
            restart_on_disk(run, members, wipe_nodes)
            wait_for_rollback_report(run)
            rebuild_config(run)
        run.wait_for_healing()
        with create_fillers(run) as create_filler:
            for _ in range(FILLER_COUNT):
                fill_volume(run, create_filler(1 / 64))
