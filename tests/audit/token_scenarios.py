"""Tenants that call every config replica with new, valid and revoked tokens, during faults."""

import functools
import http.client
import itertools
import json
import random
import threading
import uuid
from typing import Any, Callable

import scenarios
from admin_connection import TIMEOUT_SECONDS, create_connection
from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from operator_client import wait_until
from record import append_line, get_time
from token_checks import EXPECTED_STATUSES
from transient_faults import TRANSIENT_FAULTS, isolate_config_hosts

TENANT_COUNT = 2
CLIENTS_PER_REPLICA = 3
# The tokens that the clients choose from. All but the last two are revoked.
RECENT_TOKEN_COUNT = 4
VOLUME_BYTES = 1 << 20
LEADER_FAULT_COUNT = 4
NAME_INDEXES = itertools.count()


class Tenant:
    """It has one protected volume, which fills its quota."""

    def __init__(self, run: AuditRun) -> None:
        self.run = run
        self.random = random.Random(run.random.random())
        self.name = f"portal{next(NAME_INDEXES)}"
        run.cluster.run_command("tenant", "create", self.name, "--quota", VOLUME_BYTES)
        run.cluster.run_command("volume", "create", f"{self.name}.disk", "--size", VOLUME_BYTES,
                                "--tenant", self.name, "--protect")
        self.volume = run.cluster.get_json("volume", "show", f"{self.name}.disk")
        self.backup_path = run.cluster.directory / f"{self.name}.json"
        run.cluster.run_command("config", "backup", self.backup_path)
        self.tokens: list[dict[str, Any]] = []
        self.secrets: dict[str, str] = {}
        self.create_token()

    def try_restore(self) -> bool:
        """Restore the quota, which a rebuild from an empty store loses."""
        result = self.run.cluster.run_once("config", "restore", self.backup_path)
        return not result.returncode or "has lost nothing" in result.stderr

    def create_token(self) -> None:
        name, is_read_only = f"token{next(NAME_INDEXES)}", self.random.random() < 0.3
        directory, start_time = self.run.cluster.directory / name, get_time()
        # A repetition would have another secret, so a failed attempt is abandoned.
        if not self.run.cluster.run_once("token", "create", name, "--tenant", self.name, "--dir",
                                         directory, *["--read-only"] * is_read_only).returncode:
            wait_until(self.try_restore, HEAL_TIMEOUT_SECONDS, "catena config restore")
            self.secrets[name] = (directory / "api.token").read_text().strip()
            self.tokens.append({"name": name, "tenant": self.name, "is_read_only": is_read_only,
                                "creation_time": start_time, "revocation_start_time": None,
                                "revocation_end_time": None})

    def rotate_tokens(self, stop_event: threading.Event) -> None:
        while not stop_event.wait(self.random.uniform(0, 1)):
            self.create_token()
            for token in self.tokens[:-2]:
                if not token["revocation_end_time"]:
                    token["revocation_start_time"] = token["revocation_start_time"] or get_time()
                    result = self.run.cluster.run_once("token", "revoke", token["name"])
                    if not result.returncode:
                        token["revocation_end_time"] = get_time()

    def create_request(self, kind: str, other: "Tenant") -> tuple[str, str, Any, int | None]:
        """Return the method, the path, the body and the expected id."""
        volume = (other if kind.endswith("other") else self).volume
        path = f"/v1/volumes/{volume['name']}"
        verb = kind.partition("_")[0]
        requests: dict[str, tuple[str, str, Any, int | None]] = {
            "list": ("GET", "/v1/servers" if kind == "list_servers" else "/v1/volumes", None, None),
            "show": ("GET", path, None, None),
            "update": ("PATCH", path, {"labels": [f"writer={self.name}"]}, volume["id"]),
            "delete": ("DELETE", f"{path}?force=true", None, volume["id"]),
            "exceed": ("POST", "/v1/volumes",
                       {"name": f"{self.name}.second", "size_bytes": VOLUME_BYTES}, None)}
        return requests[verb]


def send_requests(run: AuditRun, replica: str, tenants: list[Tenant], seed: float,
                  stop_event: threading.Event) -> None:
    """Keep a connection open, so that a paused replica has requests to answer when it resumes."""
    generator = random.Random(seed)
    connection = create_connection(run.cluster, replica, TIMEOUT_SECONDS)
    while not stop_event.wait(generator.expovariate(generator.choice([50, 50, 2]))):
        tenant, other = generator.sample(tenants, 2)
        token = generator.choice(generator.choice([tenant.tokens[-RECENT_TOKEN_COUNT:]] * 9
                                                  + [tenant.tokens]))
        kind = generator.choice(list(EXPECTED_STATUSES))
        method, path, body, expected_id = tenant.create_request(kind, other)
        accepts_stale = method == "GET" and generator.random() < 0.3
        headers = {"Authorization": f"Bearer {tenant.secrets[token['name']]}",
                   "Content-Type": "application/json",
                   **({"Catena-Idempotency-Key": str(uuid.uuid4())} if method != "GET" else {}),
                   **({"Catena-Expected-Id": str(expected_id)} if expected_id else {}),
                   **({"Catena-Stale-After-Ms": "200"} if accepts_stale else {})}
        start_time, status, is_marked_stale, reply = get_time(), 0, False, {}
        try:
            connection.request(method, path, body and json.dumps(body), headers)
            response = connection.getresponse()
            reply = json.loads(response.read() or "{}")
            status, is_marked_stale = response.status, "Catena-Stale" in response.headers
        except (OSError, http.client.HTTPException):
            connection.close()
        append_line(run.record_directory / "token_requests.jsonl", {
            "token": token["name"], "kind": kind, "replica": replica, "start_time": start_time,
            "end_time": get_time(), "status": status, "accepts_stale": accepts_stale,
            "is_marked_stale": is_marked_stale, "message": reply.get("message"),
            "tenants": [volume["tenant"] for volume in reply.get("volumes", [reply])
                        if "tenant" in volume]})


def use_tokens_during(run: AuditRun, *fault_scenarios: Callable[[AuditRun], None]) -> None:
    tenants = [Tenant(run) for _ in range(TENANT_COUNT)]
    replicas = run.cluster.list_nodes("config") * CLIENTS_PER_REPLICA
    clients = [functools.partial(send_requests, run, replica, tenants, run.random.random())
               for replica in replicas]
    try:
        run.run_beside_scenarios([*(tenant.rotate_tokens for tenant in tenants), *clients],
                                 fault_scenarios)
    finally:
        for token in (token for tenant in tenants for token in tenant.tokens):
            append_line(run.record_directory / "tokens.jsonl", token)


def fail_leader(run: AuditRun) -> None:
    inject_fault = run.random.choice([*TRANSIENT_FAULTS, isolate_config_hosts])
    with inject_fault(run, [run.cluster.get_leader()]):
        run.sleep_randomly(2, 6)


def use_tokens_during_faults(run: AuditRun) -> None:
    use_tokens_during(run, *[fail_leader] * LEADER_FAULT_COUNT, scenarios.overlap_faults,
                      scenarios.kill_cluster)


def use_tokens_during_rebuild(run: AuditRun) -> None:
    use_tokens_during(run, scenarios.lose_config_store)


def use_tokens_during_cluster_rollback(run: AuditRun) -> None:
    """The checker must fail."""
    use_tokens_during(run, scenarios.roll_back_cluster)
