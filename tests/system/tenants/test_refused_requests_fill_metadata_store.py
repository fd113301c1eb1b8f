"""A tenant's refused requests fill etcd and the memory of every config replica.

Promises (docs/tenants.md, Limits; docs/architecture.md, Invariants): a tenant's token is limited so
that it cannot exhaust the config service, and every queue and log rate is bounded.

What goes wrong: a tenant with a quota of 1 MiB sends `POST /v1/volumes/NAME/attach` with an invalid
`gateway` of 64 KB and a new idempotency key, at its allowed rate. Each refusal stores all 64 KB in
etcd and in every replica for at least 5 minutes. After 5 minutes that is 190 MB for each such
tenant: the leader grew from 40 MB to 790 MB and etcd to 900 MB, and a restart of the config service
took 17 s.

Cause: `parse_node_id` (src/base/ids.cc) copies its whole input into the error message, without
`quote_text`, and `RequestLog::finish_attempt` (src/config/api/request_log.cc) commits the message
whatever its size.
"""
import base64
import os
import re
import time
import uuid
from pathlib import Path

import pytest

from admin_api import AdminApi
from cluster import KIB, MIB
from harness import require_condition
from tenant_support import create_tenant_client

REQUEST_COUNT = 300
MAX_GROWTH_BYTES = 8 * MIB
TIMEOUT = 90


def get_resident_bytes(pid):
    return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * KIB


@pytest.mark.open_bug("long_gateway")
@pytest.mark.parametrize("random_byte_count", [48_000, 12], ids=["long_gateway", "control"])
def test_refusals_take_little_memory(start_cluster, random_byte_count):
    cluster = start_cluster(3)
    tenant = create_tenant_client(cluster, "acme", "--quota", "1M")
    tenant.run_command("volume", "create", "acme.v", "--size", 512)
    api = AdminApi(cluster)
    address = api.get_address()
    api.token = (tenant.directory / "api.token").read_text().strip()
    # A follower gets none of the requests, so it grows only by what is committed.
    follower = next(node for node in cluster.ps("config") if node["admin_address"] != address)
    initial_bytes = get_resident_bytes(follower["pid"])

    deadline = time.monotonic() + TIMEOUT
    refusal_count = 0
    while refusal_count < REQUEST_COUNT:
        gateway = base64.b64encode(os.urandom(random_byte_count)).decode()
        status = api.send("POST", "/v1/volumes/acme.v/attach", {"gateway": gateway}, address,
                          headers={"Catena-Idempotency-Key": uuid.uuid4().hex}).status
        require_condition(status in (400, 413, 503) and time.monotonic() < deadline,
                          f"status={status} refusal_count={refusal_count}")
        if status == 503:
            time.sleep(0.05)
        else:
            refusal_count += 1

    assert get_resident_bytes(follower["pid"]) - initial_bytes < MAX_GROWTH_BYTES
