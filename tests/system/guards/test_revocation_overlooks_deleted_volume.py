"""`credential revoke` does not succeed while the credential still opens a deleted volume.

A gateway and the volume's servers are cut off from the config service, so none knows the deletion.
"""
import time

import pytest

from harness import HELD_REQUEST_TIMEOUT
from metadata_support import require_server_count
from ownership_support import create_volume, get_arguments, start_writer
from packet_filter import list_hosts, start_partition

REPORT_SECONDS = 3  # A gateway reports once a second.


@pytest.mark.parametrize("is_deleted", [True, False], ids=["deleted_volume", "control"])
def test_revoked_credential_opens_nothing(start_cluster, is_deleted):
    cluster = start_cluster(server_count=4)
    create_volume(cluster)
    arguments = get_arguments(cluster, "local_tls")
    start_writer(cluster, "A", "local_tls").quit_process()
    servers = cluster.get_chain("v")
    (other_server,) = set(cluster.get_node_ids("storage")) - set(servers)
    time.sleep(REPORT_SECONDS)
    start_partition(list_hosts(cluster, "gateway-1", *servers),
                    list_hosts(cluster, "config", "gateway-2", other_server))
    require_server_count(cluster, 1)
    if is_deleted:
        cluster.run_command("volume", "delete", "v", "--force")

    if cluster.try_command("credential", "revoke", "host", "--force"):
        machine = cluster.start_qemu(arguments, timeout=HELD_REQUEST_TIMEOUT)
        assert machine.read_character(HELD_REQUEST_TIMEOUT) is None
