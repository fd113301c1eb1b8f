"""A server that returns after a forced rebuild with an epoch that never served stops no guest.

The activation of a chain change has reached only that member. In the control it reaches neither.
"""
import signal
import time

import pytest

from exclusion_support import get_process_ids, send_signal
from harness import CONFIG_NODES, IO_TIMEOUT, make_block, require_condition, wait_until
from volume_support import get_data_loss
from metadata_support import (ETCD_NODES, rebuild_metadata_store, replace_metadata_store,
                              require_server_count, wait_for_stamps)
from packet_filter import end_partition, list_hosts, set_filter_rules, start_partition

RETRANSMISSION_SECONDS = 4


@pytest.mark.parametrize("is_activated", [True, False], ids=["one_activation", "control"])
def test_returning_server_stops_no_guest(start_cluster, is_activated):
    cluster = start_cluster(settings=["failure_timeout=3s"])
    cluster.run_command("volume", "create", "v", "--size", "1M")
    client = cluster.connect_client("v")
    client.write_data(make_block("A"), 0)
    head, middle, tail = cluster.get_chain("v")
    isolated_hosts = list_hosts(cluster, middle, *([] if is_activated else [head]))
    other_hosts = list_hosts(cluster, "config", "gateway", head)
    process_ids = get_process_ids(cluster)
    wait_for_stamps(cluster)

    send_signal(process_ids, ETCD_NODES, signal.SIGSTOP)
    send_signal(process_ids, [tail], signal.SIGKILL)
    cookie = client.start_write(make_block("B"), 1)
    client.wait_for_reply(cookie, 0.3)
    start_partition(isolated_hosts, other_hosts)
    send_signal(process_ids, ETCD_NODES, signal.SIGCONT)
    require_condition(wait_until(lambda: f"{head} > {middle} (" in cluster.run_process(
        "volume", "show", "v").stdout, IO_TIMEOUT, 0.05), "the change is not committed")
    time.sleep(0.3)
    send_signal(process_ids, [head, *CONFIG_NODES], signal.SIGKILL)
    cluster.kill(head, *CONFIG_NODES)
    # The sockets of the killed processes would still deliver the activation.
    set_filter_rules(f"ip daddr {{{','.join(isolated_hosts)}}} tcp flags != rst "
                     "reject with tcp reset")
    time.sleep(RETRANSMISSION_SECONDS)
    end_partition()
    replace_metadata_store(cluster, is_restored=False)
    cluster.start(tail)
    require_server_count(cluster, 2)
    rebuild_metadata_store(cluster, "--force")
    require_condition(client.wait_for_reply(cookie, IO_TIMEOUT), cluster.explain_volume("v"))
    cluster.start(head)
    require_server_count(cluster, 3)
    time.sleep(3)

    expected_data = make_block("A") + make_block("B")
    require_condition(cluster.connect_client("v", "gateway-2").read_data(0, 2) == expected_data,
                      "the volume has really lost a write")
    assert (get_data_loss(cluster, "v"), client.read_data(0, 2) == expected_data) == ("", True)
