"""The silence of an owner's gateway during one hold does not count toward a later one."""
import time

import pytest

from harness import require_condition
from ownership_support import create_volume, start_reader, start_writer, wait_until_held

SILENCE_START_SECONDS = 33
SHORT_PAUSE_SECONDS = 8


@pytest.mark.parametrize("has_earlier_silence", [True, False], ids=["earlier_silence", "control"])
def test_short_pause_of_its_gateway_does_not_release_the_owner(cluster, has_earlier_silence):
    create_volume(cluster)
    owner = start_writer(cluster, "A")
    second_vm = start_reader(cluster, gateway="gateway-2")
    second_vm.start_write("X")
    wait_until_held(cluster, "gateway-2")
    time.sleep(SILENCE_START_SECONDS)
    if has_earlier_silence:
        cluster.pause("gateway-1")
    require_condition(second_vm.wait_for_prompt(40) and "not permitted" in second_vm.output,
                      f"expected EPERM after 60 s: output={second_vm.output!r}")
    cluster.resume("gateway-1")
    time.sleep(22)  # The head forgets its own count after 20 s.
    require_condition(owner.read_character() == "A", owner.output)

    cluster.pause("gateway-1")
    has_second_vm_written = second_vm.try_write("X", SHORT_PAUSE_SECONDS)
    cluster.resume("gateway-1")

    assert (has_second_vm_written, owner.try_write("B")) == (False, True), owner.output
