"""After a power loss, `server skip` resumes volumes without the servers that are still missing."""

from harness import CONFIG_NODES, HEAL_TIMEOUT, wait_until
from metadata_support import (BLOCK_COUNT, fill_volume, get_status, read_characters,
                              require_status, wait_for_stamps)

VOLUME_COUNT = 10


def test_skip_resumes_volumes_with_two_members_and_lists_the_others(start_cluster):
    cluster = start_cluster(server_count=6, settings=["recovery.rebalance=false"])
    cluster.run_command("volume", "create", "v", "--size", "4M", "--count", str(VOLUME_COUNT))
    volumes = [f"v{index}" for index in range(VOLUME_COUNT)]
    for volume in volumes:
        fill_volume(cluster, volume, "A")
    assert cluster.wait_for_health()
    wait_for_stamps(cluster)
    servers = [f"storage-{number}" for number in range(1, 7)]
    chains = {volume: set(cluster.get_chain(volume)) for volume in volumes}
    missing_servers = {min(chains["v0"]), min(set(servers) - chains["v0"])}
    cluster.kill(*CONFIG_NODES, *servers, "gateway-1", "gateway-2")
    cluster.start(*CONFIG_NODES, *(set(servers) - missing_servers), "gateway-1")
    require_status(cluster, lambda status: (status["servers"]["up"],
                                            status["servers"]["unreachable"]) == (4, 2),
                   "two servers are missing")
    missing_counts = {volume: len(chain & missing_servers) for volume, chain in chains.items()}
    blocked_volumes = {volume for volume, count in missing_counts.items() if count == 2}
    resumable_volumes = [volume for volume, count in missing_counts.items() if count == 1]

    command = " ".join(["catena server skip", *sorted(missing_servers)])
    assert wait_until(lambda: command in cluster.run_process("status").stdout, HEAL_TIMEOUT)
    require_status(cluster, lambda status: status["volumes"]["unavailable"] ==
                   len(blocked_volumes) + len(resumable_volumes), "the volumes wait")
    refusal = cluster.run_process("server", "skip", *missing_servers, "storage-99")
    assert refusal.returncode != 0 and "storage-99" in refusal.stderr
    assert not any(server["skipped"] for server in cluster.run_json("server", "list"))

    report = cluster.run_json(*command.split()[1:])
    assert report["resumable_count"] == len(resumable_volumes)
    assert {problem["volume"] for problem in report["blocked_volumes"]} == blocked_volumes
    for volume in resumable_volumes:
        assert read_characters(cluster, volume) == "A" * BLOCK_COUNT
        fill_volume(cluster, volume, "B")

    cluster.start(*missing_servers, "gateway-2")
    for volume in volumes:
        character = "B" if volume in resumable_volumes else "A"
        assert read_characters(cluster, volume) == character * BLOCK_COUNT
    assert cluster.wait_for_health()
    assert get_status(cluster)["recovery"]["new_copies_started"] == 0
    assert not any(server["skipped"] for server in cluster.run_json("server", "list"))
