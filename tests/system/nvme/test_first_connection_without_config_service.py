"""A new export can write if its host first connects after a gateway's restart in a config outage.
The gateway's file `clients` is younger than the zone's first volume, as on a host that was added
later, and older than the export."""
import contextlib
import time

import pytest

from harness import HEAL_TIMEOUT, make_block, require_condition, wait_until
from nvme_support import try_write
from ownership_support import restart_gateway, start_reader, start_writer
from raw_nvme import Controller, NvmeError


def create_export_after_the_clients_file(cluster):
    cluster.create_volume("v", "4M")
    start_writer(cluster, "A", gateway="gateway-2").quit_process()
    restart_gateway(cluster, loses_clients_file=True)
    time.sleep(2)  # The times of the new file and of the export must differ.
    export = cluster.run_json("nvme", "create", "v", "host", "--gateway", "gateway-1")
    start_reader(cluster)  # The gateway saves a volume that has a client.
    return export


def try_connect(export):
    with contextlib.suppress(NvmeError, OSError):
        return Controller(export)
    return None


def wait_for_controller(export):
    controllers = []
    assert wait_until(lambda: controllers.append(try_connect(export)) or controllers[-1],
                      HEAL_TIMEOUT), f"no connection within {HEAL_TIMEOUT} s"
    return controllers[-1]


@pytest.mark.parametrize("has_outage", [True, False], ids=["config_outage", "control"])
def test_new_export_writes(cluster, has_outage):
    export = create_export_after_the_clients_file(cluster)
    stopped_replicas = cluster.get_node_ids("config") if has_outage else []
    cluster.kill("gateway-1", *stopped_replicas)
    cluster.start("gateway-1")
    time.sleep(1)
    controller = try_connect(export)
    if has_outage:
        cluster.start(*stopped_replicas)
    require_condition(cluster.wait_for_health(), "the volume is not healthy")

    assert try_write(controller or wait_for_controller(export), make_block("B")) == "ok"


def test_known_export_writes_during_the_outage(cluster):
    export = create_export_after_the_clients_file(cluster)
    controller = wait_for_controller(export)
    controller.write(make_block("B"))
    cluster.kill("gateway-1", *cluster.get_node_ids("config"))
    cluster.start("gateway-1")

    assert try_write(wait_for_controller(export), make_block("C")) == "ok"
