"""Commands whose leader crashes. Each must succeed and take effect once."""

import functools
import itertools
import json
import threading
from pathlib import Path
from typing import Any

import nbd

import scenarios
from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from nbd_connection import connect_uri
from operator_client import wait_until

OPERATOR_COUNT = 6
NAME_INDEXES = itertools.count()


def can_read(uri: str) -> bool:
    try:
        handle = connect_uri(uri)
        handle.pread(512, 0)
        handle.shutdown()
    except nbd.Error:
        return False
    return True


def run_tenant_lifecycle(run: AuditRun) -> None:
    def create_object(*arguments: Any) -> None:
        run.repeat_command(*arguments, repetition_error="already")

    def delete_object(*arguments: Any) -> None:
        run.repeat_command(*arguments, repetition_error="does not exist")

    name = f"lifecycle{next(NAME_INDEXES)}"
    key_file = run.cluster.directory / f"{name}.psk"
    # A repetition that took effect twice would exceed the quota.
    create_object("tenant", "create", name, "--quota", "3M")
    create_object("token", "create", name, "--tenant", name, "--dir", run.cluster.directory / name)
    create_object("credential", "create", name, "--tenant", name, "--psk-file", key_file)
    create_object("volume", "create", f"{name}.", "--count", 2, "--size", "1M", "--tenant", name)
    run.repeat_command("volume", "resize", f"{name}.0", "--size", "2M", repetition_error="quota")
    volume = json.loads(run.repeat_command("volume", "show", f"{name}.0", "--json"))
    uris = [f"nbds+unix://{name}@/{name}.0:{volume['id']}?tls-psk-file={key_file}&socket="
            + str(Path(run.cluster.nodes[gateway]["nbd_socket"]).with_suffix(".tls"))
            for gateway in run.cluster.list_nodes("gateway")]
    wait_until(lambda: all(map(can_read, uris)), HEAL_TIMEOUT_SECONDS, f"reads of {uris}")
    delete_object("credential", "revoke", name, "--force")
    if readable_uris := list(filter(can_read, uris)):
        run.record_failure(f"a revoked credential has read {readable_uris}")
    delete_object("token", "revoke", name)
    delete_object("volume", "delete", f"{name}.", "--count", 2, "--force")
    delete_object("tenant", "delete", name)


def run_lifecycles(run: AuditRun, stop_event: threading.Event) -> None:
    while not stop_event.is_set():
        run_tenant_lifecycle(run)


def run_commands_during_leader_crashes(run: AuditRun) -> None:
    run.run_beside_scenarios([functools.partial(run_lifecycles, run)] * OPERATOR_COUNT,
                             [scenarios.kill_leaders])
