"""A tenant's refused requests take little space in etcd and in each config replica."""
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
