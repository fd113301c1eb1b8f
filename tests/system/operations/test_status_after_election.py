"""A new config leader must not say `ok` while a request has waited for longer than 6 s."""
import json
import os
import signal
import time

import pytest
from harness import make_block, require_condition

STALL_SECONDS = 10


@pytest.mark.parametrize("kills_leader", [False, True], ids=["control", "new_leader"])
def test_status_is_not_ok_while_request_waits(cluster, kills_leader):
    cluster.run_command("volume", "create", "v", "--size", "4M")
    client = cluster.connect_client("v")
    client.write_data(make_block("a"), 0)
    time.sleep(2)
    leader = cluster.run_json("status")["config"]["leader"]
    gateway_pid = cluster.get_node("gateway-1")["pid"]
    os.kill(gateway_pid, signal.SIGSTOP)
    cluster.exit_stack.callback(os.kill, gateway_pid, signal.SIGCONT)
    start_time = time.monotonic()
    cookie = client.start_write(make_block("b"), 0)
    require_condition(not client.wait_for_reply(cookie, STALL_SECONDS), "the write did not wait")
    if kills_leader:
        cluster.kill(leader)
        cluster.start(leader)

    request_ages = []
    while time.monotonic() < start_time + STALL_SECONDS + 12:
        result = cluster.run_process("status", "--json")
        client.handle.poll(0)
        if client.handle.aio_command_completed(cookie):
            break
        if result.returncode == 0 and json.loads(result.stdout)["summary"]["level"] == "ok":
            request_ages.append(round(time.monotonic() - start_time, 1))
    assert not request_ages, (f"{len(request_ages)} answers were `ok` while the write was "
                              f"{request_ages[0]} to {request_ages[-1]} s old")
