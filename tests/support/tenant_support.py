"""Helpers for tests of tenants' tokens."""
import json

import harness
from harness import require_condition


def create_tenant_client(cluster, tenant, *tenant_options):
    """Creates `tenant` and a token for it. Returns a Cluster whose commands use that token."""
    cluster.run_command("tenant", "create", tenant, *tenant_options)
    directory = cluster.directory / f"token-{tenant}"
    cluster.run_command("token", "create", f"{tenant}-token", "--tenant", tenant,
                        "--dir", directory)
    return harness.Cluster(directory, cluster.exit_stack)


def get_tenant(cluster, name):
    result = cluster.run_process("tenant", "list", "--json")
    require_condition(result.returncode == 0, f"command failed: {result}")
    return next(tenant for tenant in json.loads(result.stdout) if tenant["name"] == name)
