"""Promise (docs/openstack.md, Operations): a volume from a volume is a clone of it. The shared
snapshot lasts only "until it is attached or written in another way" (Backend.clone_volume).

A detached volume is cloned. An operator's tool then zeroes or trims a part of it over NBD, as
`qemu-io -c 'write -z -u'`, `blkdiscard` or `virt-sparsify --in-place` do. The next clone is
`available`, but has the data that was erased, where its source has zeroes.

Cause: Backend.clone_volume (cinder-driver/catena_cinder/backend.py) names the shared snapshot by
`written_bytes`, which does not count whole blocks that are zeroed or trimmed
(OwnerTable::apply_write). So it reuses the snapshot from before the change.
"""
import pytest

from harness import BLOCK_SIZE, make_block, require_condition, wait_until


@pytest.mark.open_bug("trim", "write_zeroes")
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
