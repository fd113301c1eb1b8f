"""Elections must not restart the delay until a dead server is replaced."""
from harness import wait_until


def test_dead_server_is_replaced_between_frequent_elections(start_cluster):
    cluster = start_cluster(4, settings=["recovery.replace_delay=30s"])
    cluster.run_command("volume", "create", "disk", "--size", "1M")
    dead_server = cluster.get_chain("disk")[-1]
    cluster.kill(dead_server)

    def is_replaced():
        result = cluster.run_process("volume", "list")
        return result.returncode == 0 and dead_server not in result.stdout

    for _ in range(5):
        if wait_until(is_replaced, 25, 1):
            return
        cluster.kill("config-1", "config-2", "config-3")
        cluster.start("config-1", "config-2", "config-3")
    raise AssertionError(cluster.explain_volume("disk"))
