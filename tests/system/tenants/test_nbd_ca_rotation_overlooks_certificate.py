"""`--rotate-nbd-ca finish` refuses while any credential may have a certificate of the old CA."""
import re

import nbd
import pytest

from harness import require_condition
from test_deployment import deployment  # noqa: F401


@pytest.mark.parametrize("has_key", [True, False], ids=["with_pre_shared_key", "control"])
def test_finish_refuses_with_an_old_certificate(deployment, work_directory, has_key):  # noqa: F811
    deployment.start_new_cluster("a", "b", "c", "vm")
    deployment.wait_for_servers(3)
    deployment.create_volume("data")
    key_options = ("--psk-file", work_directory / "keys.psk") if has_key else ()
    deployment.run("credential", "create", "vm-1", "--tenant", "default", *key_options)
    deployment.run("tenant", "certificate", "vm-1", "--dir", work_directory / "tls")
    port = re.search(r"nbd_tls_address = .*:(\d+)", deployment.cluster_file.read_text())[1]
    uri = f"nbds://{deployment.subnet}.4:{port}/{deployment.get_pinned_name('data')}"

    def try_connect():
        handle = nbd.NBD()
        handle.set_tls_certificates(str(work_directory / "tls"))
        try:
            handle.connect_uri(uri)
        except nbd.Error:
            return False
        return True

    deployment.apply_inventory("--rotate-nbd-ca", "begin")
    deployment.restart_nodes("vm")
    require_condition(try_connect(), "the certificate is refused after `begin`")
    finish = deployment.run("init", deployment.write_inventory(), "--dir", deployment.directory,
                            "--rotate-nbd-ca", "finish", check=False)
    deployment.restart_nodes("vm")

    assert try_connect(), f"`finish` exited with {finish.returncode}"


def test_finish_refuses_after_a_forced_beginning(deployment):  # noqa: F811
    deployment.start_new_cluster("a", "b", "c", "vm")
    deployment.wait_for_servers(3)
    deployment.run("credential", "create", "vm-1", "--tenant", "default")
    deployment.apply_inventory("--rotate-nbd-ca", "begin", "--force")

    finish = deployment.run("init", deployment.write_inventory(), "--dir", deployment.directory,
                            "--rotate-nbd-ca", "finish", check=False)

    assert finish.returncode == 1 and "'vm-1' may be older" in finish.stderr, finish
