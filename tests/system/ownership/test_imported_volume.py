"""An import renames its volume, so two shards of the gateway may know it."""
from ownership_support import (assert_owner_unaffected, assert_write_refused, start_reader,
                               start_writer, wait_until_held)


def test_idle_owner_of_an_imported_volume_is_not_released(cluster, tmp_path):
    image = tmp_path / "image.raw"
    image.write_bytes(b"I" * (1 << 20))
    for index in range(4):  # The temporary name is random, and may have the final one's shard.
        volume = f"v{index}"
        cluster.run_command("volume", "import", volume, image, "--gateway", "gateway-1")
        owner = start_writer(cluster, "N", volume=volume)
        second_vm = start_reader(cluster, gateway="gateway-2", volume=volume)
        second_vm.start_write("H")
        wait_until_held(cluster, "gateway-2")
        assert_owner_unaffected(owner)
        assert_write_refused(second_vm)
