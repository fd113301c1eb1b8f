"""A volume with one reachable copy waits although a healthy server with a former copy is up.

Promise: "With one reachable copy and waiting I/O, a volume gets a temporary member"
(docs/architecture.md), and a crash of one server stalls a volume for well under a second.

What goes wrong: a server that has restarted several times is held down for up to 16 s, or up to
64 s after an eviction. If it is the only candidate for the second member, as in every cluster of
three servers, a crash of another server stalls all guest I/O until the hold-down ends.
`volume explain` meanwhile says that "no other server can take its writes".

Cause: find_last_resort_server (src/recovery/planner.cc) accepts a server only through is_joinable
or Placement::is_admissible, and both reject a held-down server. Simulator seed 8100016313 reaches
this state with one fault, because the leader evicts the healthy end of a failed link.
"""
import time

import pytest

from harness import make_block, require_condition, wait_until

MAX_STALL_SECONDS = 5
WRITE_TIMEOUT = 70


def get_server_state(cluster, server):
    return next(entry["state"] for entry in cluster.run_json("server", "list")
                if entry["id"] == server)


@pytest.mark.open_bug("held_down")
@pytest.mark.parametrize("restart_count", [pytest.param(1, id="control"),
                                           pytest.param(9, id="held_down")])
def test_write_completes_while_two_servers_are_up(start_cluster, restart_count):
    cluster = start_cluster(3)
    cluster.run_command("volume", "create", "v", "--size", "16M")
    client = cluster.connect_client("v")
    client.write_blocks("a", 0, 4)
    _, crashing_server, restarting_server = cluster.get_chain("v")
    for _ in range(restart_count):
        cluster.kill(restarting_server)
        client.write_blocks("b", 0, 1)
        cluster.start(restarting_server)
        require_condition(
            wait_until(lambda: get_server_state(cluster, restarting_server) in ("up", "held_down"),
                       10), f"{restarting_server} has not registered")

    cluster.kill(crashing_server)
    start_time = time.monotonic()
    cookie = client.start_write(make_block("c"), 0)
    if client.wait_for_reply(cookie, MAX_STALL_SECONDS):
        return
    state, explanation = get_server_state(cluster, restarting_server), cluster.explain_volume("v")
    is_completed = client.wait_for_reply(cookie, WRITE_TIMEOUT)
    raise AssertionError(
        f"the write waited {time.monotonic() - start_time:.1f} s with is_completed={is_completed}, "
        f"while {restarting_server} had state={state}:\n{explanation}")
