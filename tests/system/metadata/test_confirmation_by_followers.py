"""A slow commit of etcd does not refuse an admin request while the followers confirm the leader."""
import os
import signal
import time

from harness import require_condition, wait_until
from metadata_support import connect_admin_api

MAX_COMMIT_AGE = 0.36


def test_request_after_recent_commit_needs_no_further_commit(cluster):
    etcd_pids = [cluster.get_node(f"etcd-{index}")["pid"] for index in (1, 2, 3)]

    def request_during_pause():
        """Returns False if the request was not sent soon after a commit."""
        leader = cluster.run_json("status", "--wait")["config"]["leader"]
        connection, headers = connect_admin_api(cluster, leader)
        cluster.exit_stack.callback(connection.close)
        connection.connect()
        start_time = time.monotonic()
        connection.request("GET", "/v1/volumes", headers=headers)  # Causes a commit.
        connection.getresponse().read()
        for pid in etcd_pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            connection.request("GET", "/v1/volumes", headers=headers)
            is_timely = time.monotonic() - start_time < MAX_COMMIT_AGE / 3
            status = connection.getresponse().status
            assert status == 200 or not is_timely
            return is_timely
        finally:
            for pid in etcd_pids:
                os.kill(pid, signal.SIGCONT)

    require_condition(wait_until(request_during_pause, 120),
                      f"no request followed a commit within {MAX_COMMIT_AGE} s")
