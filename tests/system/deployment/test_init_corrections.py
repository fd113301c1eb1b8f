"""`catena init` on a changed inventory."""
import tomllib

import pytest

from test_init_again import convert_to_version_0_2_0


def apply_inventory(cluster, keys, name="d", options=("--remove=d", "--remove=dd")):
    """Returns the listen address of each node of the host `name`, or None after a refusal."""
    text = 'capacity = "32M"\n'
    hosts = [*((host, "config = true\nservers = 1") for host in "abc"), (name, keys)]
    for index, (host, host_keys) in enumerate(hosts, start=1):
        text += (f'[[hosts]]\nname = "{host}"\naddress = "127.77.0.{index}"\nrack = "r{index}"\n'
                 f"{host_keys}\n")
    (path := cluster.directory / "inventory.toml").write_text(text)
    if not cluster.try_command("init", path, "--dir", cluster.directory, *options):
        return None
    return {path.parent.name: tomllib.loads(path.read_text()).get("listen_address")
            for path in cluster.directory.glob(f"hosts/{name}/*/node.toml")}


def test_corrected_inventory_restores_ids_of_running_nodes(empty_cluster):
    """One init with a mistyped or outdated inventory must not cost running nodes their ids."""
    keys = 'devices = ["/dev/x", "/dev/y"]\ngateways = 1'
    expected_nodes = apply_inventory(empty_cluster, keys)
    apply_inventory(empty_cluster, keys, name="dd")
    assert apply_inventory(empty_cluster, keys) in (expected_nodes, None)


def test_typo_is_refused_and_dry_run_prints_the_plan(empty_cluster):
    cluster = empty_cluster

    def read_files():
        return {path: path.read_bytes() for path in cluster.directory.rglob("*")
                if path.is_file() and path.name != "inventory.toml"}

    def run_init(*options):
        return cluster.run_process("init", cluster.directory / "inventory.toml",
                                   "--dir", cluster.directory, *options)

    keys = 'devices = ["/dev/x"]\ngateways = 1'
    apply_inventory(cluster, keys)
    assert run_init("--dry-run").stdout.startswith("No node would be")
    files = read_files()
    assert apply_inventory(cluster, keys, name="dd", options=()) is None
    assert "lacks storage-4 on d, gateway-1 on d" in run_init().stderr
    assert run_init("--dry-run").stdout.splitlines() == [
        "Would add gateway-2 on dd", "Would add storage-5 on dd: /dev/x",
        "Would remove storage-4 on d: /dev/x", "Would remove gateway-1 on d",
        "Nothing was written."]
    assert apply_inventory(cluster, keys.replace("/x", "/y"), options=()) is None
    assert read_files() == files
    assert run_init("--new-device", "storage-4=/dev/y").stdout.startswith(
        "Changed storage-4 on d: device from '/dev/x' to '/dev/y'\nCopy")


@pytest.mark.parametrize("is_converted", [True, False],
                         ids=["directory_of_0_2_0", "control_current"])
def test_first_init_after_upgrade_keeps_ports(empty_cluster, is_converted):
    """A nodes.toml of 0.2.0 has no ports."""
    old_nodes = apply_inventory(empty_cluster, 'devices = ["/dev/x", "/dev/y"]')
    if is_converted:
        convert_to_version_0_2_0(empty_cluster.directory)
    apply_inventory(empty_cluster, 'devices = ["/dev/y"]')
    new_nodes = apply_inventory(empty_cluster, 'devices = ["/dev/y", "/dev/z"]')
    assert new_nodes["storage-6"] != old_nodes["storage-5"]


def test_refusal_names_the_entry_that_version_0_2_0_has_retired(empty_cluster):
    cluster = empty_cluster
    for count in (2, 1):
        apply_inventory(cluster, f"servers = {count}")
    convert_to_version_0_2_0(cluster.directory)
    assert apply_inventory(cluster, "servers = 2") is None
    assert "delete its entry" in cluster.run_process(
        "init", cluster.directory / "inventory.toml", "--dir", cluster.directory).stderr
    path = cluster.directory / "nodes.toml"
    path.write_text(path.read_text().rpartition("[[")[0])
    assert len(apply_inventory(cluster, "servers = 2")) == 2
