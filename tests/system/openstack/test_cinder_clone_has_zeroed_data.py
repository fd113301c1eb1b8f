"""Cinder's clone of a volume equals it, also after an operator has zeroed or trimmed the source."""
import pytest

from harness import BLOCK_SIZE, make_block, require_condition, wait_until


@pytest.mark.parametrize("command", ["write_zeroes", "trim", "control_write"])
def test_clone_equals_its_source(cloud, command):
    cluster = cloud.cluster
    volume_id = cloud.create_volume()
    name = f"volume-{volume_id}"

    def is_detached():
        return not cluster.run_json("volume", "show", name)["attached_gateways"]

    def clone_detached_source():
        require_condition(wait_until(is_detached, 30), "the source stays attached")
        return cloud.create_volume(source_volid=volume_id)

    attachment = cloud.attach_volume(volume_id, "gateway-1")
    attachment.controller.write(make_block("s"))
    attachment.detach()
    clone_detached_source()
    with cluster.connect(name) as handle:
        {"write_zeroes": lambda: handle.zero(BLOCK_SIZE, 0),
         "trim": lambda: handle.trim(BLOCK_SIZE, 0),
         "control_write": lambda: handle.pwrite(bytes(BLOCK_SIZE), 0)}[command]()
        require_condition(handle.pread(BLOCK_SIZE, 0) == bytes(BLOCK_SIZE), "the source has data")

    clone = cloud.attach_volume(clone_detached_source(), "gateway-1")

    assert clone.controller.read(BLOCK_SIZE)[:8] == bytes(8)
