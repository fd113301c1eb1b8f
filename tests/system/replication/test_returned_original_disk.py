"""A replica on a server's original disk still counts after the server has joined on a blank one."""
import pytest
from harness import IO_TIMEOUT, make_block, require_condition, wait_until

VOLUME = "v"
SPARE_SERVER = "storage-4"


@pytest.mark.parametrize("starts_blank", [False, True], ids=["control", "blank_start"])
def test_merge_uses_returned_original_disk(start_cluster, starts_blank):
    """A server starts once on a blank disk, and then on its original one again. No write is sent
    meanwhile. Afterwards another server is lost, which is the only permanent fault."""
    cluster = start_cluster(server_count=4, capacity="16M", settings=["max_poll_duration=0"])
    cluster.stop(SPARE_SERVER)
    cluster.run_command("volume", "create", VOLUME, "--size", "4M")
    lost_server, holder, lagging_server = cluster.get_chain(VOLUME)
    client = cluster.connect_client(VOLUME)
    client.write_data(make_block("o"), 0)
    cluster.run_command("recovery", "pause")  # Stands for a backfill that takes long.
    cluster.kill(lagging_server)
    client.write_data(make_block("n"), 0)  # Acknowledged by `lost_server` and `holder`.
    require_condition(client.read_data(0) == make_block("n"), "block 0 is not readable")

    store_path, saved_path = cluster.get_store_path(holder), cluster.directory / "original-store"
    cluster.stop(holder)
    if starts_blank:
        store_path.rename(saved_path)
    cluster.start(holder)
    require_condition(client.read_data(0) == make_block("n"), "block 0 is not readable")
    cluster.start(lagging_server)
    require_condition(wait_until(lambda: lagging_server in cluster.get_chain(VOLUME), 30),
                      f"{lagging_server} did not rejoin")
    cluster.stop(holder)
    if starts_blank:
        saved_path.replace(store_path)

    cluster.start(SPARE_SERVER)
    cluster.kill(lost_server)
    client.start_write(make_block("x"), 1)
    require_condition(wait_until(lambda: SPARE_SERVER in cluster.get_chain(VOLUME), 30),
                      f"{SPARE_SERVER} did not become a temporary member")
    cluster.start(holder)
    cluster.run_command("server", "remove", lost_server, "--force")
    cluster.run_command("recovery", "resume")

    is_content_correct = client.read_data(0) == make_block("n")
    assert is_content_correct, (
        f"no correct read in {IO_TIMEOUT} s:\n{cluster.run_command('volume', 'show', VOLUME)}"
        f"{cluster.explain_volume(VOLUME)}"
        f"{cluster.run_process('volume', 'salvage', VOLUME, '--accept-loss', '--force').stderr}")
