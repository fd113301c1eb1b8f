"""A request beyond a limit gets a clear refusal, and the status names a limit that is reached."""
from admin_api import AdminApi
from harness import HEAL_TIMEOUT, require_condition, wait_until

VOLUME_COUNT = 490  # A store of 64 MiB has 512 slots.


def test_status_reports_a_server_that_refuses_snapshots_for_lack_of_slots(start_cluster):
    cluster = start_cluster(3)
    cluster.run_command("volume", "create", "v", "--size", 512, "--count", VOLUME_COUNT)
    for index in range(VOLUME_COUNT):
        if (result := cluster.run_process("snapshot", "create", f"v{index}@s")).returncode != 0:
            break
    require_condition("maximum number of replicas" in result.stderr, f"no refusal: {result}")

    assert wait_until(lambda: "takes no snapshot" in cluster.get_status()["summary"]["headline"],
                      HEAL_TIMEOUT)


def test_client_that_sends_an_oversized_body_gets_its_refusal(cluster):
    """The body exceeds the sockets' buffers, so the client still sends when it is refused."""
    assert AdminApi(cluster).send("POST", "/v1/volumes", {"name": "a" * (8 << 20)}).status == 413
