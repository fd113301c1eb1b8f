"""A handover that reaches its gateway late does not pass a later attachment and owner.

`volume handover` fails because the target's gateway is paused or reaches no storage server. The
operator runs `volume attach` and boots the machine anew, which writes. Then the fault ends.
"""
import time

import pytest

from harness import require_condition
from ownership_support import create_volume, start_reader, start_writer, take_over_volume
from packet_filter import end_partition, list_hosts, start_partition

SETTLE_SECONDS = 8


@pytest.mark.parametrize("fault", ["partition", "pause"])
@pytest.mark.parametrize("has_handover", [True, False], ids=["failed_handover", "control"])
def test_outdated_client_does_not_write_after_an_attach(cluster, fault, has_handover):
    create_volume(cluster)
    source = start_writer(cluster, "A")
    target = start_reader(cluster, gateway="gateway-2")

    if fault == "pause":
        cluster.pause("gateway-2")
    else:
        start_partition(list_hosts(cluster, "gateway-2"), list_hosts(cluster, "storage"))
    if has_handover:
        result = cluster.run_process("volume", "handover", "v", "gateway-2")
        require_condition(result.returncode == 1, f"expected a failure: {result}")
        print(result.stderr)

    source.quit_process()
    successor = take_over_volume(cluster, "N", gateway="gateway-1")

    if fault == "pause":
        cluster.resume("gateway-2")
    else:
        end_partition()
    require_condition(target.read_character(60) == "N", target.output)
    time.sleep(SETTLE_SECONDS)

    is_written = target.try_write("X")
    character = successor.read_character()
    assert (is_written, character) == (False, "N"), (
        f"the outdated client has written; the owner's next write: {successor.try_write('N')}")
