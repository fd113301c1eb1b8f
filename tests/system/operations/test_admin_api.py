"""The admin HTTP API, as a client other than the CLI sees it."""

import base64
import contextlib
import json
import os
import pwd
import socket
import ssl
import tomllib
from unittest.mock import ANY

import jsonschema
import pytest

from admin_api import AdminApi
from cluster import CATENA, GIB, REPOSITORY, run_program, wait_until

pytestmark = pytest.mark.host_environment


@pytest.mark.smoke
def test_committed_openapi_description_is_current():
    is_current = (REPOSITORY / "docs/openapi.json").read_text() == run_program(
        CATENA, "openapi").stdout
    assert is_current, "run: build/catena openapi >docs/openapi.json"


@pytest.mark.smoke
def test_every_operation_behaves_as_the_openapi_description_says(cluster):
    api = AdminApi(cluster)
    document = api.send("GET", "/v1/openapi.json").parse_json()
    operations = {operation["operationId"]: (method.upper(), path, operation)
                  for path, methods in document["paths"].items()
                  for method, operation in methods.items()}

    def validate(value, container):
        schema = container["content"]["application/json"]["schema"]
        jsonschema.validate(value, {**schema, "components": document["components"]})

    def call(operation_id, expected_status=200, **fields):
        method, path, operation = operations.pop(operation_id)
        query = [f"{parameter['name']}={json.dumps(fields.pop(parameter['name']))}"
                 for parameter in operation.get("parameters", [])
                 if parameter["in"] == "query" and parameter["name"] in fields]
        body = {key: value for key, value in fields.items() if f"{{{key}}}" not in path}
        if body:
            validate(body, operation["requestBody"])
        response = api.send(method, f"{path.format(**fields)}?{'&'.join(query)}", body or None)
        assert response.status == expected_status, response.text
        validate(response.parse_json(), operation["responses"]["200"] if expected_status == 200
                 else document["components"]["responses"]["Error"])
        return response.parse_json()

    call("set_tenant", name="acme", quota_bytes=4 * GIB)
    call("add_credential", tenant="acme", identity="alice")
    assert call("create_volume", name="d", tenant="acme", size_bytes=GIB, count=2) == {
        "created_count": 2, "incomplete_name": "", "warning": ANY}
    call("complete_volume", 409, name="d0")
    assert len(call("list_volumes", limit=1)["volumes"]) == 1
    assert call("update_volume", name="d0", size_bytes=2 * GIB)["size_bytes"] == 2 * GIB
    assert len(call("show_volume", name="d0")["chain"]) == 3
    call("attach_volume", name="d0", gateway="gateway-1")
    call("hand_over_volume", 404, name="d0", gateway="gateway-1")
    call("explain_volume", name="d0")
    assert call("get_write_position", name="d0")["written_bytes"] == 0
    call("create_snapshot", name="d0", snapshot="s")
    assert len(call("list_snapshots", name="d0")["snapshots"]) == 1
    assert call("revert_snapshot", name="d0", snapshot="s") == {"deleted_snapshots": []}
    call("clone_volume", 507, name="d0", snapshot="s", new_name="copy")
    call("flatten_volume", 422, name="d0")
    call("delete_snapshot", name="d0", snapshot="s")
    call("confirm_witness", 422, name="d0", server="storage-1")
    call("salvage_volume", 422, name="d0", accept_loss=True)
    assert len(call("get_status", include_servers=True, history_seconds=9)["server_list"]) == 4
    assert call("list_tenants")["tenants"]
    call("create_nvme_export", name="d1", host="node")
    call("delete_nvme_export", name="d1", host="node")
    call("rename_volume", 409, name="d0", new_name="d1")
    call("create_token", name="monitor", all_tenants=True, read_only=True, sha256="0" * 64)
    assert len(call("list_tokens")["tokens"]) == 1
    call("revoke_token", name="monitor")
    call("restore_record", 422, **call("get_backup")["records"][0])
    call("delete_volume", name="d", count=2)
    call("resume_credentials", identity="alice")
    assert call("list_credentials")["credentials"][0]["client_count"] == 0
    call("list_top")
    assert call("bootstrap") == {"was_empty": False}
    call("list_usage")
    call("remove_gateway", 404, gateway="gateway-9")
    call("revoke_credential", identity="alice")
    call("delete_tenant", name="acme")
    call("set_maintenance", server="storage-1", enabled=True)
    assert call("skip_servers", servers=["storage-1"])["blocked_volumes"] == []
    call("drain_server", server="storage-2")
    call("add_server", server="storage-2")
    call("remove_server", server="storage-3")
    call("list_servers")
    call("set_setting", key="recovery.zone_bandwidth", value="1G")
    call("get_settings")
    call("pause_recovery")
    call("resume_recovery")
    wait_until(lambda: api.send("POST", "/v1/config/rebuild").status != 503,
               "the leader has checked its store")
    call("rebuild", 422)
    assert not operations


def test_only_the_admin_token_is_accepted(cluster):
    api = AdminApi(cluster)
    gateway_key = next(cluster.directory.glob("hosts/*/gateway-1/node.key")).read_text().strip()
    basic = "Basic " + base64.b64encode(f"anyone:{api.token}".encode()).decode()
    for authorization in ("", "Bearer", f"Bearer {gateway_key}", f"Bearer {api.token}0", api.token):
        for target in ("/", "/v1/top", "/v1/status", "/v1/openapi.json"):
            assert api.send("GET", target, authorization=authorization).status == 401
    assert api.send("GET", "/v1/status", authorization=basic).status == 200
    assert api.send("POST", "/v1/recovery/pause", authorization=basic).status == 401
    assert not cluster.get_status()["recovery"]["paused"]


def test_every_change_is_logged_with_its_caller_and_without_secrets(cluster, work_directory):
    key_file = work_directory / "keys.psk"
    cluster.run("credential", "create", "alice", "--tenant", "default", "--psk-file", key_file)
    AdminApi(cluster).send("DELETE", "/v1/volumes/a%0Ab", headers={"Catena-Caller": "portal"})
    text = cluster.wait_for_log(cluster.get_status()["config"]["leader"], "does not exist")
    creation, result, deletion, refusal = [
        json.loads(line.split("api_change ")[1]) for line in text.splitlines()
        if "api_change " in line][-4:]
    assert (creation["operation"], creation["request"]["identity"]) == ("add_credential", "alice")
    assert creation["caller"].startswith(pwd.getpwuid(os.getuid()).pw_name + "@")
    assert creation["address"].startswith("127.")
    assert result == {"number": creation["number"], "result": "ok"}
    assert (deletion["caller"], deletion["request"]["name"]) == ("portal", "a\nb")
    assert "does not exist" in refusal["result"]
    assert key_file.read_text().split(":")[1].strip() not in text


def test_long_texts_are_truncated_in_the_change_log(cluster):
    cluster.run("volume", "create", "v", "--size", "1M")
    AdminApi(cluster).send("POST", "/v1/volumes/v/attach", {"gateway": "x" * 60_000},
                           headers={"Catena-Caller": "y" * 4000})
    text = cluster.wait_for_log(cluster.get_status()["config"]["leader"], "invalid node id")
    attachment, refusal = [line for line in text.splitlines() if "api_change " in line][-2:]
    assert "attach_volume" in attachment and len(attachment) < 5000
    assert "invalid node id" in refusal and len(refusal) < 300


def test_etcd_accepts_only_the_certificate_of_a_config_replica(cluster):
    def get_version(node_id):
        api = AdminApi(cluster)
        if node_id:
            directory = next(cluster.directory.glob(f"hosts/*/{node_id}"))
            api.context.load_cert_chain(directory / "certificate.pem",
                                        directory / "private-key.pem")
        return api.send("GET", "/version", address=address, authorization="")

    settings = next(cluster.directory.glob("hosts/*/config-1/node.toml")).read_text()
    address = tomllib.loads(settings)["config_replicas"][0]["etcd_client_address"]
    assert get_version("config-1").status == 200
    for node_id in (None, "gateway-1"):
        with pytest.raises((ssl.SSLError, ConnectionError)):
            get_version(node_id)


def test_follower_redirects_to_the_leader_and_a_minority_asks_for_a_retry(cluster):
    api = AdminApi(cluster)
    leader, follower = api.get_address(), api.get_address(is_leader=False)
    for target in ("/", "/v1/volumes?limit=1"):
        response = api.send("GET", target, address=follower)
        assert (response.status, response.headers["Location"]) == (307, f"https://{leader}{target}")

    cluster.kill("etcd-1", "etcd-2")
    wait_until(lambda: api.send("GET", "/v1/status", address=leader).status == 503,
               "the leader steps down")
    assert api.send("GET", "/v1/status", address=leader).headers["Retry-After"] == "1"


def test_oversized_and_malformed_requests_are_refused_before_their_body(cluster):
    api = AdminApi(cluster)
    for request, expected in (
            (b"POST /v1/volumes HTTP/1.1\r\nContent-Length: 1000000000\r\n\r\n", b"413"),
            (b"POST /v1/volumes HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nfffffff\r\n", b"413"),
            (b"GET / HTTP/1.1\r\nName: " + b"x" * 9000, b"400"),
            (b"not http\r\n\r\n", b"400")):
        connection = api.connect()
        connection.connect()
        connection.sock.sendall(request)
        assert connection.sock.recv(12) == b"HTTP/1.1 " + expected
        connection.close()


def test_idle_connections_do_not_lock_out_the_operator(cluster):
    host, port = AdminApi(cluster).get_address().rsplit(":", 1)
    with contextlib.ExitStack() as stack:
        for _ in range(600):
            stack.enter_context(socket.create_connection((host, int(port))))
        assert cluster.get_status()["servers"]["up"] == 4
