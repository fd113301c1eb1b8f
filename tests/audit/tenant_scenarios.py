"""Tenants that grow, stop reading or import images beside the recorded volumes."""

import os
import re
import secrets
import signal
import subprocess
import time
from pathlib import Path

import nbd

from audit_run import AuditRun
from nbd_connection import connect_uri
from space_scenarios import MEBIBYTE, create_fillers, fill_volume
from transient_faults import TRANSIENT_FAULTS, choose_victims

# A third of the audit's `recovery.server_bandwidth`. Moves must keep up with half of it.
GROWTH_BYTES_PER_SECOND = 4 * MEBIBYTE
GROWTH_CAPACITY_FRACTION = 7 / 8
STALLED_CONNECTION_COUNT = 32
MAXIMUM_READ_BYTES = 32 * MEBIBYTE
# The bounds of one volume and of each connection, doubled for the copies in transit to the chain.
MEMORY_LIMIT_BYTES = 2 * (56 * MEBIBYTE + STALLED_CONNECTION_COUNT * 320 * 1024)
IMAGE_BYTES = 8 * MEBIBYTE
IMPORTED_NAME = "imported"


def grow_thin_volume(run: AuditRun) -> None:
    """Write a volume that fits only if its neighbors move. Nobody may get ENOSPC."""
    with create_fillers(run) as create_filler:
        volume = create_filler(GROWTH_CAPACITY_FRACTION)
        handle = connect_uri(run.cluster.list_uris()[0].replace("{volume}", volume["name"]))
        try:
            for offset in range(0, volume["size_bytes"], MEBIBYTE):
                handle.pwrite(os.urandom(MEBIBYTE), offset)
                time.sleep(MEBIBYTE / GROWTH_BYTES_PER_SECOND)
        except nbd.Error as error:
            run.record_failure(f"the growing volume failed at offset={offset}: {error}")
        handle.shutdown()


def get_resident_bytes(pid: int) -> int:
    return 1024 * int(re.findall(r"VmRSS:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


def stop_reading_replies(run: AuditRun) -> None:
    """Send large reads to one volume and take no reply. The other volumes must not notice."""
    pid = run.cluster.get_pids()[run.writer_gateway]
    uri = run.cluster.nodes[run.writer_gateway]["nbd_uri"]
    # After a close without NBD_CMD_DISC, this process would never reach another volume of the name.
    with create_fillers(run, f"stalled{secrets.token_hex(4)}-") as create_filler:
        volume = create_filler(1 / 4)
        # The reply for a hole has no payload.
        fill_volume(run, volume)
        buffer = bytearray(min(volume["size_bytes"], MAXIMUM_READ_BYTES))
        handles = [connect_uri(f"{uri}/{volume['name']}") for _ in range(STALLED_CONNECTION_COUNT)]
        initial_bytes = get_resident_bytes(pid)
        with run.record_event("stalled clients", untouched_volumes=run.volumes) as details:
            for handle in handles * 4:
                handle.aio_pread(buffer, 0)
            time.sleep(4)
            details["added_bytes"] = get_resident_bytes(pid) - initial_bytes
        if details["added_bytes"] > MEMORY_LIMIT_BYTES:
            run.record_failure(f"the gateway grew by {details['added_bytes']} bytes, expected at "
                               f"most {MEMORY_LIMIT_BYTES}")


def interrupt_imports(run: AuditRun) -> None:
    """Fail nodes or kill the command during imports. The name must mean the whole image."""
    cluster = run.cluster
    image, exported = cluster.directory / "image.raw", cluster.directory / "exported.raw"
    for is_killed in (True, False, True, False):
        image.write_bytes(os.urandom(IMAGE_BYTES))
        command = subprocess.Popen(
            [cluster.binary, "--cluster", cluster.cluster_file, "volume", "import", IMPORTED_NAME,
             image], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
        run.sleep_randomly(0, 0.15)
        if is_killed:
            os.killpg(command.pid, signal.SIGKILL)
        else:
            with run.random.choice(TRANSIENT_FAULTS)(run, choose_victims(run)):
                run.sleep_randomly(0, 2)
        if command.wait() and IMPORTED_NAME not in cluster.get_chains():
            run.wait_for_clients()
            cluster.run_command("volume", "import", IMPORTED_NAME, image)
        run.wait_for_healing()
        cluster.run_command("volume", "export", IMPORTED_NAME, exported, "--force")
        if exported.read_bytes() != image.read_bytes():
            run.record_failure(f"{IMPORTED_NAME} differs from its image")
        cluster.run_command("volume", "delete", IMPORTED_NAME, "--force")
