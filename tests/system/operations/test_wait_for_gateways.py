"""`status --wait` as the restart loop of docs/deployment.md runs it, right after the restart."""
from harness import require_condition


def test_wait_fails_for_gateway_that_did_not_return(cluster):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    machine = cluster.start_vm("v")
    machine.write_block("A")
    require_condition(cluster.wait_for_health(), "not healthy at the start")
    cluster.stop("gateway-1", "storage-1")
    cluster.start("storage-1")
    machine.start_write("B")
    result = cluster.run_process("status", "--wait", "--timeout", "10s")
    assert result.returncode != 0, result.stdout


def test_wait_fails_for_a_gateway_beyond_ten_ignored_ones(empty_cluster):
    cluster, gateways = empty_cluster, [f"gateway-{number}" for number in range(1, 12)]
    cluster.up("--servers", 3, "--gateways", len(gateways), "--capacity", "16M")
    require_condition(cluster.wait_for_health(), "not healthy at the start")
    cluster.stop(*gateways)
    options = [f"--ignore={gateway}" for gateway in gateways]
    assert not cluster.try_command("status", "--wait", "--timeout", "10s", *options[:-1])
    assert cluster.try_command("status", "--wait", "--timeout", "60s", *options)
