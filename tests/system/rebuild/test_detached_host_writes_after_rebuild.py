"""A detach does not succeed for a volume that only the servers missed by a rebuild know.

Its export would return with them, and the detached host could write.
"""
import contextlib

import pytest

from catena_cinder.api_client import ApiClient, ApiError, ClusterFile
from catena_cinder.backend import Backend, NewVolume
from cluster import MIB
from harness import HEAL_TIMEOUT, make_block
from metadata_support import rebuild_metadata_store, replace_metadata_store, require_server_count
from raw_nvme import Controller
from nvme_support import try_write

SERVER_COUNT = 6


@pytest.mark.parametrize("is_chain_missed", [True, False], ids=["missed_chain", "control"])
def test_host_cannot_write_after_its_detach(start_cluster, is_chain_missed):
    cluster = start_cluster(server_count=SERVER_COUNT)
    backend = Backend(ApiClient(ClusterFile.load(cluster.cluster_file), HEAL_TIMEOUT))
    backend.create_volume(NewVolume("v", MIB, "t", {}))
    cluster.run("volume", "create", "other", "--size", "1M", "--count", SERVER_COUNT)
    controller = Controller({**backend.create_export("v", "host"),
                             "address": cluster.get_node("gateway-1")["nvme_address"]})
    controller.write(make_block("a"))
    servers = cluster.get_chain("v")
    if is_chain_missed:
        cluster.kill(*servers)
    replace_metadata_store(cluster, is_restored=False)
    rebuild_metadata_store(cluster, *(["--force"] if is_chain_missed else []))

    is_detached = False
    with contextlib.suppress(ApiError):
        backend.delete_exports("v", "host")
        is_detached = True
    if is_chain_missed:
        cluster.start(*servers)
        require_server_count(cluster, SERVER_COUNT)
        rebuild_metadata_store(cluster)

    assert not is_detached or try_write(controller, make_block("b")) != "ok"
