"""`volume resize --reconnect` under I/O. A request that fails would pause the machine."""
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import parse_qemu_arguments


@pytest.mark.parametrize("has_delay", [True, False], ids=["reconnect_delay", "control_no_delay"])
def test_requests_fail_only_without_a_reconnect_delay(cluster, has_delay):
    """libvirt before 9.2 drops the delay from a <disk> element."""
    cluster.run_command("volume", "create", "v", "--size", "1M")
    options = parse_qemu_arguments(cluster.get_qemu_arguments("v"))[1]
    if not has_delay:
        del options["reconnect-delay"]
    machine = cluster.start_qemu(["-blockdev", json.dumps(options)])

    def resize_repeatedly():
        for size in range(2, 22):
            cluster.run_command("volume", "resize", "v", "--size", f"{size}M", "--reconnect")

    results = []
    with ThreadPoolExecutor() as executor:
        resizes = executor.submit(resize_repeatedly)
        while not resizes.done():
            results.append(machine.try_write("A") and machine.read_character() == "A")
        resizes.result()
    results.append(machine.try_write("B"))
    assert all(results) == has_delay
