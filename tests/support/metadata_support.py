"""Helpers for tests that lose, restore or rebuild the metadata store."""
import http.client
import json
import shutil
import ssl
import subprocess
import time

from harness import BLOCK_SIZE, CONFIG_NODES, HEAL_TIMEOUT, require_condition, wait_until

ETCD_NODES = [node for node in CONFIG_NODES if node.startswith("etcd")]
BLOCK_COUNT = 16
STAMP_WINDOW = 2  # Seconds; see docs/guarantees.md.


def get_status(cluster):
    """Returns the current status, or None while no confirmed leader answers."""
    result = cluster.run_process("status", "--json")
    return json.loads(result.stdout) if result.returncode == 0 else None


def wait_for_status(cluster, predicate, timeout=HEAL_TIMEOUT):
    return wait_until(lambda: (status := get_status(cluster)) and predicate(status), timeout)


def require_status(cluster, predicate, description):
    require_condition(wait_for_status(cluster, predicate), f"timeout: {description}")


def require_server_count(cluster, server_count):
    require_status(cluster, lambda status: status["servers"]["up"] == server_count,
                   f"servers.up == {server_count}")


def wait_for_stamps(cluster):
    """An idle zone commits nothing once the stamps of its last writes are recorded."""
    def is_revision_stable():
        revision = cluster.run_json("status")["config"]["revision"]
        time.sleep(STAMP_WINDOW)
        return cluster.run_json("status")["config"]["revision"] == revision

    require_condition(wait_until(is_revision_stable, HEAL_TIMEOUT), "the leader keeps committing")


def has_problem(status, kind):
    return any(problem["kind"] == kind for problem in status["problems"])


def get_etcd_directories(cluster):
    nodes = cluster.run_json("dev", "ps", "--dir", cluster.directory)
    return {node["id"]: node["data_directory"] for node in nodes if node["id"] in ETCD_NODES}


def save_metadata_store(cluster):
    """Copies the data directories of the stopped etcd members, and starts them again."""
    cluster.kill(*CONFIG_NODES)
    for node, path in get_etcd_directories(cluster).items():
        subprocess.run(["cp", "-a", "--sparse=always", path, cluster.directory / f"saved-{node}"],
                       check=True)
    cluster.start(*CONFIG_NODES)
    require_condition(cluster.wait_for_health(), "the cluster is not healthy after the backup")


def replace_metadata_store(cluster, is_restored):
    """Restarts the config service on the saved etcd directories, or on empty ones."""
    cluster.kill(*CONFIG_NODES)
    for node, path in get_etcd_directories(cluster).items():
        shutil.rmtree(path)
        if is_restored:
            subprocess.run(["cp", "-a", cluster.directory / f"saved-{node}", path], check=True)
    cluster.start(*CONFIG_NODES)
    require_status(cluster, lambda status: status["config"]["rolled_back"], "config.rolled_back")


def rebuild_metadata_store(cluster, *options):
    output = cluster.run_command("config", "rebuild", *options)
    require_status(cluster, lambda status: not status["config"]["rolled_back"]
                   and not has_problem(status, "config_starting"), "the rebuilt store is active")
    return output


def force_rebuild(cluster):
    """Rebuilds the store while servers are missing, which must be refused without --force."""
    assert not cluster.try_command("config", "rebuild"), "the rebuild ignores the missing servers"
    return rebuild_metadata_store(cluster, "--force")


def fill_volume(cluster, volume, character):
    client = cluster.connect_client(volume)
    client.write_blocks(character, 0, BLOCK_COUNT)
    client.close_connection()


def read_characters(cluster, volume):
    """Returns the first byte of each of BLOCK_COUNT blocks, or None if the read fails."""
    client = cluster.connect_client(volume)
    data = client.read_data(0, BLOCK_COUNT)
    client.close_connection()
    return data and data[::BLOCK_SIZE].decode()


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.run_json("volume", "list")]


def connect_admin_api(cluster, replica):
    """Returns an HTTPS connection to `replica`, and the headers that authorize a request."""
    context = ssl.create_default_context(cafile=cluster.directory / "operator" / "ca.pem")
    token = (cluster.directory / "operator" / "admin.token").read_text().strip()
    connection = http.client.HTTPSConnection(cluster.get_node(replica)["admin_address"],
                                             context=context, timeout=5)
    return connection, {"Authorization": f"Bearer {token}"}


def list_names_at_replica(cluster, replica):
    """Returns the volume names if `replica` gives a current (not stale) answer, or else None."""
    connection, headers = connect_admin_api(cluster, replica)
    connection.request("GET", "/v1/volumes", headers=headers)
    response = connection.getresponse()
    if response.status != 200:
        return None
    return tuple(volume["name"] for volume in json.load(response)["volumes"])
