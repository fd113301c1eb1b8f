"""A leader that knows its store to be lost gives no answer from it as current."""
import pytest
from metadata_support import fill_volume, replace_metadata_store


@pytest.mark.parametrize("is_store_lost", [False, True], ids=["control", "lost_store"])
def test_listings_are_correct_or_fail(cluster, is_store_lost):
    cluster.run("tenant", "create", "acme", "--quota", "1T")
    cluster.run("credential", "create", "acme-vm", "--tenant", "acme")
    cluster.run("volume", "create", "acme-disk", "--size", "4M", "--tenant", "acme")
    fill_volume(cluster, "acme-disk", "a")
    cluster.wait_for_health()
    if is_store_lost:
        replace_metadata_store(cluster, is_restored=False)
    wrong_answers = []
    for command in ("volume list", "tenant list", "credential list", "tenant usage"):
        result = cluster.run_process(*command.split(), "--json")
        if result.returncode == 0 and "acme" not in result.stdout:
            wrong_answers.append((command, result.stdout[:20], result.stderr))
    result = cluster.run_process("volume", "show", "acme-disk")
    if result.returncode == 1 and "does not exist" in result.stderr:
        wrong_answers.append(("volume show", result.stderr))
    assert not wrong_answers, str(wrong_answers)
