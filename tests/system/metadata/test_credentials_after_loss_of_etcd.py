"""A lost etcd takes the credentials with it, and TLS guests then wait."""
import json

import pytest

from harness import IO_TIMEOUT
from metadata_support import (connect_admin_api, has_problem, rebuild_metadata_store,
                              replace_metadata_store, wait_for_status)


@pytest.mark.parametrize("has_key", [True, False], ids=["key", "certificate"])
def test_status_reports_a_guest_that_lacks_its_credential(cluster, has_key):
    directory = cluster.directory / "tls"
    directory.mkdir()
    cluster.run_command("credential", "create", "vm", "--tenant", "default",
                        *(["--psk-file", directory / "keys.psk"] if has_key else []))
    if not has_key:
        cluster.run_command("tenant", "certificate", "vm", "--dir", directory)
    cluster.run_command("volume", "create", "v", "--size", "1M")
    machine = cluster.start_vm("v", "gateway-1", "--tls-dir", directory,
                               *(["--psk-identity", "vm"] if has_key else []))
    machine.write_block("a")
    replace_metadata_store(cluster, is_restored=False)
    rebuild_metadata_store(cluster)
    machine.start_write("b")
    assert wait_for_status(cluster, lambda status: has_problem(status, "credentials_lost"), 30)

    if has_key:
        leader = cluster.run_json("status")["config"]["leader"]
        connection, headers = connect_admin_api(cluster, leader)
        key = (directory / "keys.psk").read_text().strip().split(":")[1]
        connection.request("POST", "/v1/credentials",
                           json.dumps({"tenant": "default", "identity": "vm",
                                       "pre_shared_key": key}), headers)
        assert connection.getresponse().status == 200
        assert machine.wait_for_write(IO_TIMEOUT)
    else:
        cluster.run_command("credential", "create", "vm", "--tenant", "default")
    assert has_problem(cluster.run_json("status"), "credentials_lost") != has_key
