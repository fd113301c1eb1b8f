"""What a tenant's token and a read-only token can do (docs/tenants.md)."""

import json
import os
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import pytest

from admin_api import AdminApi
from cluster import MIB, Cluster, wait_until

pytestmark = pytest.mark.host_environment

# An operation that is in neither set must be refused, so a new one fails no test while it is the
# operator's alone.
TENANT_OPERATIONS = {
    "list_tenants", "list_usage", "list_credentials", "list_top", "list_volumes", "show_volume",
    "get_write_position", "create_volume", "update_volume", "rename_volume", "delete_volume",
    "attach_volume", "hand_over_volume", "add_credential", "revoke_credential", "list_snapshots",
    "create_snapshot", "delete_snapshot", "revert_snapshot", "clone_volume", "flatten_volume"}
OPERATOR_QUERIES = {"get_status", "get_settings", "list_servers", "list_tokens", "explain_volume"}


class TokenClient(Cluster):
    """Runs commands and requests with a new token."""

    def __init__(self, cluster, name, *options):
        super().__init__(cluster.directory.parent / f"token-{name}")
        cluster.run("token", "create", name, "--dir", self.directory, *options)
        self.api = AdminApi(cluster)
        self.address = self.api.get_address()
        self.api.token = (self.directory / "api.token").read_text().strip()

    def send(self, method, target, body=None, **options):
        """Repeats a request that the rate limit or an election has refused."""
        def try_request():
            response = self.api.send(method, target, body, **{"address": self.address, **options})
            if response.status == 307:
                self.address = urllib.parse.urlsplit(response.headers["Location"]).netloc
            return response if response.status not in (307, 503, 504) else None

        return wait_until(try_request, f"{method} {target} is answered")


@pytest.fixture
def cluster(make_cluster):
    """The names of all that tenant `rival` has contain that word."""
    cluster = make_cluster()
    for tenant in ("acme", "rival"):
        cluster.run("tenant", "create", tenant, "--quota", "1G")
        cluster.create_volume(f"{tenant}-disk", "8M", "--tenant", tenant, "--label", f"a={tenant}")
        cluster.run("credential", "create", f"{tenant}-key", "--tenant", tenant)
        cluster.run("snapshot", "create", f"{tenant}-disk@{tenant}-snapshot")
    cluster.create_volume("rival-disk", "8M", "--tenant", "rival", "--count", 2)
    return cluster


def list_operations(cluster):
    document = AdminApi(cluster).send("GET", "/v1/openapi.json").parse_json()
    return [(operation["operationId"], method.upper(), path, operation)
            for path, methods in document["paths"].items() for method, operation in methods.items()]


def get_field_names(operation):
    body = operation.get("requestBody", {"content": {"application/json": {"schema": {}}}})
    parameters = operation.get("parameters", [])
    return [*(entry["name"] for entry in parameters if entry["in"] != "header"),
            *body["content"]["application/json"]["schema"].get("properties", [])]


def list_attempts(operation_id, path, operation, tenant):
    """Yields fields that aim at the objects of `tenant`, each required one and then each other."""
    name = (tenant if path.startswith("/v1/tenants") else
            f"{tenant}-token" if path.startswith("/v1/tokens") else f"{tenant}-disk")
    required = {"name": name, "identity": f"{tenant}-key", "gateway": "gateway-1",
                "server": "storage-1", "key": "recovery.paused", "size_bytes": 16 * MIB,
                "snapshot": f"{tenant}-snapshot", "host": "host", "new_name": "acme.stolen"}
    optional = {"tenant": tenant, "count": 2, "force": True, "read_only": True, "search": tenant,
                "after_name": "acme-disk", "limit": 1, "group": "tenants", "label": f"a={tenant}",
                "labels": ["a=b"], "remove_labels": ["a"], "deletion_protection": True}
    names = get_field_names(operation)
    fields = {key: value for key, value in required.items() if key in names}
    yield fields
    yield from ({**fields, key: value} for key, value in optional.items() if key in names)
    if "new_name" in names:
        yield {**fields, "name": "acme-disk", "new_name": f"{tenant}-disk"}
    if operation_id in ("create_volume", "add_credential"):
        yield {**fields, "name" if "name" in names else "identity": "acme.new", "tenant": tenant}


def send_fields(client, method, path, fields, **options):
    rest = {key: value for key, value in fields.items() if f"{{{key}}}" not in path}
    if method in ("GET", "DELETE"):
        query = "&".join(f"{key}={json.dumps(value).strip(chr(34))}" for key, value in rest.items())
        return client.send(method, f"{path.format(**fields)}?{query}", **options)
    return client.send(method, path.format(**fields), rest, **options)


def read_configuration(cluster):
    """Returns all that the API can change."""
    volume_keys = ["name", "id", "tenant", "size_bytes", "pending_size_bytes", "read_only",
                   "labels", "deletion_protection", "iops_limit", "bandwidth_limit"]
    return [[[volume[key] for key in volume_keys] for volume in cluster.run_json("volume", "list")],
            [server["mode"] for server in cluster.run_json("server", "list")],
            *(cluster.run_json(group, "list") for group in ("tenant", "credential", "token")),
            cluster.run_json("recovery", "settings"),
            [snapshot["id"] for snapshot in cluster.run_json("snapshot", "list", "rival-disk")]]


def test_no_operation_lets_a_tenant_see_or_change_another_tenants_objects(cluster):
    acme = TokenClient(cluster, "acme-token", "--tenant", "acme")
    TokenClient(cluster, "rival-token", "--tenant", "rival")
    with cluster.connect("rival-disk") as handle:
        handle.pwrite(b"r" * 4096, 0)
    wait_until(lambda: len(cluster.run_json("tenant", "usage")) == 2, "both tenants have a usage")
    expected_configuration = read_configuration(cluster)
    follower = {"address": acme.api.get_address(is_leader=False),
                "headers": {"Catena-Stale-After-Ms": "0"}}
    operations = list_operations(cluster)
    assert TENANT_OPERATIONS < {operation_id for operation_id, *_ in operations}

    for operation_id, method, path, operation in operations:
        for real_fields, missing_fields in zip(
                list_attempts(operation_id, path, operation, "rival"),
                list_attempts(operation_id, path, operation, "ghost")):
            for options in ({}, follower) if method == "GET" else ({},):
                real, missing = (send_fields(acme, method, path, fields, **options)
                                 for fields in (real_fields, missing_fields))
                context = (operation_id, real_fields, real.text)
                assert real.status == missing.status, context
                assert real.status == 403 or operation_id in TENANT_OPERATIONS, context
                if real.status == 200:
                    assert operation_id.startswith("list_") and "rival" not in real.text, context
                else:
                    assert real.text.replace("rival", "ghost") == missing.text, context
            if operation_id not in TENANT_OPERATIONS:
                break
    assert read_configuration(cluster) == expected_configuration


@pytest.mark.parametrize("options", [["--tenant", "acme"], ["--tenant", "acme", "--read-only"],
                                     ["--all-tenants"], ["--all-tenants", "--read-only"]],
                         ids=" ".join)
def test_replicas_survive_every_operation_with_every_header(cluster, options):
    """With AddressSanitizer, this also finds a callback that outlives what it has captured."""
    api = TokenClient(cluster, "tested", *options).api
    operator = AdminApi(cluster)
    leader, follower = operator.get_address(), operator.get_address(is_leader=False)
    # A drain or removal would end the chain's work for the later requests.
    operations = [entry for entry in list_operations(cluster)
                  if entry[0] not in ("drain_server", "remove_server")]

    for operation_id, method, path, operation in operations:
        fields = next(list_attempts(operation_id, path, operation, "acme"))
        created = operator.send("POST", "/v1/volumes", address=leader,
                                body={"name": "acme-disk", "size_bytes": MIB, "tenant": "acme"})
        operator.send("POST", "/v1/volumes/acme-disk/snapshots", {"snapshot": "acme-snapshot"},
                      leader)
        volume_id = operator.send("GET", "/v1/volumes/acme-disk", address=leader).parse_json().get(
            "id", 0)
        repeated = {"Catena-Idempotency-Key": operation_id, "Catena-Expected-Id": str(volume_id)}
        for headers in (repeated, repeated, {"Catena-Stale-After-Ms": "0"},
                        {"Catena-Caller": "test"}):
            for address in (leader, follower):
                response = send_fields(api, method, path, fields, address=address, headers=headers)
                assert response.status != 500, (operation_id, headers, created.text, response.text)

    assert [node["id"] for node in cluster.ps("config") if node["pid"] is None] == []


def test_tenant_clones_its_snapshot_only_for_itself(cluster):
    acme = TokenClient(cluster, "acme-token", "--tenant", "acme")
    acme.run("snapshot", "create", "acme-disk@new")
    assert len(acme.run_json("snapshot", "list", "acme-disk")) == 2
    assert "limited to tenant" in acme.run_failing("volume", "clone", "acme-disk@new", "acme.gift",
                                                   "--tenant", "rival")
    acme.run("volume", "clone", "acme-disk@new", "acme.copy")
    cluster.run("volume", "clone", "rival-disk@rival-snapshot", "acme.image", "--tenant", "acme")
    volumes = acme.run_json("volume", "list")
    assert len(volumes) == 3 and "rival" not in json.dumps(volumes)


def test_read_only_tokens_change_nothing_and_get_no_secret(cluster):
    monitor = TokenClient(cluster, "monitor", "--all-tenants", "--read-only")
    viewer = TokenClient(cluster, "viewer", "--tenant", "rival", "--read-only")
    expected_configuration = read_configuration(cluster)
    for operation_id, method, path, operation in list_operations(cluster):
        fields = next(list_attempts(operation_id, path, operation, "rival"))
        is_tenant_query = method == "GET" and operation_id in TENANT_OPERATIONS
        for client, is_allowed in ((viewer, is_tenant_query),
                                   (monitor, is_tenant_query or operation_id in OPERATOR_QUERIES)):
            response = send_fields(client, method, path, fields)
            assert response.status == (200 if is_allowed else 403), (operation_id, response.text)
    assert read_configuration(cluster) == expected_configuration
    assert monitor.get_status()["volumes"]["total"] == 4


def test_tenant_manages_its_volumes_and_credentials_until_its_token_is_revoked(cluster):
    acme = TokenClient(cluster, "portal", "--tenant", "acme")
    assert "starts with 'acme.'" in acme.run_failing("volume", "create", "web", "--size", "1M")
    acme.run("volume", "create", "acme.web", "--size", "1M", "--count", 3)
    assert "quota" in acme.run_failing("volume", "resize", "acme.web0", "2G")
    assert "may not set iops_limit" in acme.run_failing(
        "volume", "update", "acme-disk", "--iops-limit", 0)
    acme.run("volume", "rename", "acme-disk", "acme.db")
    assert acme.send("GET", "/v1/volumes?limit=1&after_name=acme.web1").parse_json()[
        "next_after_name"] == ""
    acme.run("volume", "delete", "acme.web", "--count", 3)
    (volume,) = acme.run_json("volume", "list")
    assert (volume["name"], volume["tenant"], volume["chain"]) == ("acme.db", "acme", [])

    acme.run("credential", "create", "acme.vm", "--tenant", "acme",
             "--psk-file", acme.directory / "keys.psk")
    arguments = acme.run_json("volume", "qemu-args", "acme.db", "--tls-dir", acme.directory,
                              "--psk-identity", "acme.vm")
    assert f"acme.db:{volume['id']}" in " ".join(arguments)
    acme.run("credential", "revoke", "acme-key")
    assert [entry["identity"] for entry in acme.run_json("credential", "list")] == ["acme.vm"]

    cluster.run("token", "revoke", "portal")
    assert acme.send("GET", "/v1/volumes").status == 401
    assert "revoked" in acme.run_failing("volume", "delete", "acme.db")
    assert acme.send("GET", "/v1/volumes", authorization="Bearer catena-" + "0" * 64).status == 401
    cluster.stop(*cluster.get_node_ids("config"))  # They write the rest of their logs.
    log = "".join(path.read_text() for path in cluster.directory.glob("logs/config-*.log"))
    entries = [json.loads(line.partition("api_change ")[2]) for line in log.splitlines()
               if "api_change " in line]
    tokens = {entry["operation"]: entry["token"] for entry in entries if "token" in entry}
    assert (tokens["rename_volume"], tokens["revoke_token"]) == ("portal", "admin")
    assert acme.api.token not in log


def test_namespace_of_a_tenant_with_a_token_is_its_own(cluster, work_directory):
    cluster.create_volume("acme.taken", "1M", "--tenant", "rival")
    assert "volume 'acme.taken'" in cluster.run_failing(
        "token", "create", "portal", "--tenant", "acme", "--dir", work_directory / "refused")
    assert not (work_directory / "refused").exists()
    cluster.run("volume", "delete", "acme.taken")
    acme = TokenClient(cluster, "portal", "--tenant", "acme")
    for command in (["volume", "create", "acme.x", "--size", "1M"], ["tenant", "create", "acme.x"],
                    ["volume", "rename", "rival-disk", "acme.x"],
                    ["credential", "create", "acme.x", "--tenant", "rival"]):
        assert "reserved for tenant 'acme'" in cluster.run_failing(*command)

    # One token's idempotency key returns no result to another.
    key = {"Catena-Idempotency-Key": "same"}
    assert AdminApi(cluster).send("PATCH", "/v1/volumes/rival-disk", {}, headers=key).status == 200
    assert acme.send("PATCH", "/v1/volumes/rival-disk", {}, headers=key).status == 404

    cluster.run("volume", "delete", "acme-disk")
    cluster.run("tenant", "delete", "acme")
    cluster.run("tenant", "create", "acme")
    assert acme.send("GET", "/v1/volumes").status == 401


def test_flood_of_one_tenant_is_refused_before_the_config_service(cluster):
    acme = TokenClient(cluster, "acme", "--tenant", "acme")
    rival = TokenClient(cluster, "rival", "--tenant", "rival")

    def send_until_refused(_):
        body = json.dumps({"name": "acme.x", "size_bytes": 0, "count": 20})
        connection = acme.api.connect(acme.address)
        while True:
            connection.request("POST", "/v1/volumes", body, {
                "Authorization": f"Bearer {acme.api.token}",
                "Catena-Idempotency-Key": os.urandom(8).hex()})
            response = connection.getresponse()
            if "tenant 'acme'" in (text := response.read().decode()):
                return response.status, response.headers["Retry-After"], text

    with ThreadPoolExecutor(4) as executor:
        for status, retry_after, text in executor.map(send_until_refused, range(4)):
            assert (status, retry_after) == (503, "1") and "exceeds its rate" in text
    response = rival.api.send("GET", "/v1/volumes", address=rival.address)
    assert "tenant 'rival'" not in response.text
    assert len(rival.run_json("volume", "list")) == 3
