"""No value in a field of an admin request ends a node or harms an open volume."""
import json
import ssl
import tomllib
import urllib.error
import urllib.parse
import urllib.request

from harness import make_block

VALID_STRINGS = {"name": "v", "server": "storage-9", "gateway": "gateway-2", "tenant": "default",
                 "identity": "host", "key": "recovery.replace_delay", "host": "h",
                 "snapshot": "s"}
EXTREME_VALUES = {"integer": [1, 2**32, 2**63 - 1, 2**63, 2**64 - 1], "boolean": [True],
                  "string": ["", "x" * 128, "x" * 4000, "\0", "\u00e9" * 300, "{}%n", "storage-0",
                             "storage-1048575", "gateway-4294967295", "config-1"],
                  "array": ["", "=", "a=\0", "a=" + "\u00e9" * 300, "a=" + "x" * 4000]}
SETTING_VALUES = ["0", "1", "1ns", "-1", "nan", "inf", "1e308", "100%", "106751d",
                  "9223372036854775807ns", "18446744073709551615", ""]


def create_api_client(cluster):
    settings = tomllib.loads((cluster.directory / "cluster.toml").read_text())
    token = (cluster.directory / settings["admin_token_file"]).read_text().strip()
    context = ssl.create_default_context(cafile=cluster.directory / settings["ca_file"])
    config = cluster.get_status()["config"]
    address = next(replica["admin_address"] for replica in config["replicas"]
                   if replica["id"] == config["leader"])
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}),
                                         urllib.request.HTTPSHandler(context=context))

    def send_request(method, path, fields):
        quoted = {name: urllib.parse.quote(str(value).lower(), safe="")
                  for name, value in fields.items()}
        query = "&".join(f"{name}={value}" for name, value in quoted.items()
                         if f"{{{name}}}" not in path)
        request = urllib.request.Request(
            f"https://{address}{path.format(**quoted)}?{query}".rstrip("?"), method=method.upper(),
            headers={"authorization": f"Bearer {token}"})
        try:
            return json.load(opener.open(request, timeout=60))
        except urllib.error.HTTPError as error:
            assert json.load(error)["message"] and error.code != 500, f"{method} {path} {fields}"
            return None

    return send_request


def list_field_types(description, operation):
    types = {parameter["name"]: parameter["schema"]["type"]
             for parameter in operation.get("parameters", [])
             if parameter.get("in") in ("path", "query")}
    if body := operation.get("requestBody"):
        schema = body["content"]["application/json"]["schema"]
        if "$ref" in schema:
            schema = description["components"]["schemas"][schema["$ref"].rsplit("/", 1)[1]]
        types |= {name: field["type"] for name, field in schema.get("properties", {}).items()}
    # The type of an optional field is a list that ends with "null".
    return {name: kind[0] if isinstance(kind, list) else kind for name, kind in types.items()}


def test_extreme_values_end_no_node(cluster):
    cluster.run_command("volume", "create", "disk", "--size", "1M")
    client = cluster.connect_client("disk")
    client.write_blocks("a", 0, 1)
    send_request = create_api_client(cluster)
    description = send_request("get", "/v1/openapi.json", {})
    for path, operations in description["paths"].items():
        for method, operation in operations.items():
            types = list_field_types(description, operation)
            valid = {name: value for name, value in (VALID_STRINGS | {"size_bytes": 4096}).items()
                     if name in types}
            for name, field_type in types.items():
                for value in EXTREME_VALUES[field_type]:
                    if operation["operationId"] == "create_volume":
                        send_request("delete", "/v1/volumes/{name}", {"name": "v", "force": True})
                    else:
                        send_request("post", "/v1/volumes", {"name": "v", "size_bytes": 4096})
                    send_request(method, path, valid | {name: value})
    for key in send_request("get", "/v1/settings", {})["settings"]:
        for value in SETTING_VALUES:
            send_request("put", "/v1/settings/{key}", {"key": key, "value": value})
            assert send_request("get", "/v1/status", {})
    assert all(node["pid"] for node in cluster.run_json("dev", "ps", "--dir", cluster.directory))
    assert client.read_data(0) == make_block("a")
