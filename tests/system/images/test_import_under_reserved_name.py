"""An import whose name cannot be used fails before the copy, and names the remedy."""
import pytest


@pytest.mark.parametrize("are_members_down", [False, True], ids=["control", "members_down"])
def test_import_checks_name_first(start_cluster, are_members_down):
    cluster = start_cluster(7)
    cluster.run("volume", "create", "v", "--size", "4M")
    image = cluster.directory / "backup.raw"
    image.write_bytes(b"a" * (4 << 20))
    if are_members_down:
        cluster.kill(*cluster.get_chain("v"))
    cluster.run("volume", "delete", "v", "--force")
    result = cluster.run_process("volume", "import", "v", image)
    assert result.returncode == int(are_members_down)
    assert ("choose another name" in result.stderr) == are_members_down, result.stderr


def test_deletion_refuses_an_empty_prefix(cluster):
    cluster.run("volume", "create", "0", "--size", "1M")
    assert not cluster.try_command("volume", "delete", "", "--count", 2)


def test_malformed_size_is_not_called_a_rate(cluster):
    assert "invalid size" in cluster.run_process("volume", "create", "v", "--size", "1,024M").stderr
