"""The certificate of one credential must not be usable with the private key of another."""
import shutil

import nbd
import pytest

from harness import require_condition


def can_open_volume(cluster, name, tls_directory):
    handle = nbd.NBD()
    handle.set_tls(nbd.TLS_REQUIRE)
    handle.set_tls_certificates(str(tls_directory))
    handle.set_export_name(cluster.get_pinned_name(name))
    try:
        handle.connect_tcp(*cluster.get_node("gateway-1")["nbd_tls_address"].rsplit(":", 1))
        handle.pread(512, 0)
        handle.shutdown()
    except nbd.Error:
        return False
    return True


@pytest.mark.parametrize("second_directory_name", ["tls", "tls2"], ids=["same", "control"])
def test_revoked_private_key_opens_nothing(cluster, second_directory_name):
    for tenant in ("acme", "globex"):
        cluster.run_command("tenant", "create", tenant)
        cluster.run_command("credential", "create", f"{tenant}-host", "--tenant", tenant)
    cluster.run_command("volume", "create", "disk", "--size", "1M", "--tenant", "globex")
    cluster.run_command("tenant", "certificate", "acme-host", "--dir", cluster.directory / "tls")
    acme_directory = shutil.copytree(cluster.directory / "tls", cluster.directory / "acme")
    cluster.run_command("credential", "revoke", "acme-host")

    globex_directory = cluster.directory / second_directory_name
    if not cluster.try_command("tenant", "certificate", "globex-host", "--dir", globex_directory):
        return  # A refusal is also correct.
    require_condition(can_open_volume(cluster, "disk", globex_directory), "globex is refused")
    # A certificate is public: the file has mode 0644, and TLS 1.2 sends it unencrypted.
    shutil.copy(globex_directory / "client-cert.pem", acme_directory)
    assert not can_open_volume(cluster, "disk", acme_directory)
