"""etcd members that are killed while they found their cluster form one after a restart."""
import subprocess
import time

import pytest
from harness import require_condition, wait_until
from metadata_support import wait_for_status
from test_init_again import deployment  # noqa: F401


@pytest.mark.parametrize("delay", [0.2, 0], ids=["control", "empty_wal"])
def test_founding_continues_after_kill(deployment, delay):  # noqa: F811
    cluster = deployment.cluster
    deployment.apply_inventory()
    hosts = [cluster.directory / "hosts" / name for name in "abc"]
    paths = [host / f"data/etcd-{number}/store/member/wal" for number, host in enumerate(hosts, 1)]
    processes = [subprocess.Popen([cluster.binary, "etcd", "--config",
                                   host / f"config-{number}/node.toml"])
                 for number, host in enumerate(hosts, 1)]
    has_wal = wait_until(lambda: any(path.exists() for path in paths), 30, 0)
    time.sleep(delay)
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()
    require_condition(has_wal, "no member has created its WAL")
    for host in hosts:
        cluster.exit_stack.callback(cluster.run_process, "host", "stop", "--force", "--dir", host)
        cluster.run("host", "start", "--dir", host)
    assert wait_for_status(cluster, bool, 40), [
        path.read_text()[-160:] for path in cluster.directory.glob("hosts/*/logs/etcd-*.log")]
