"""NVMe/TCP hosts that pipeline requests, migrate and replace each other, during faults."""

import asyncio
import concurrent.futures
import contextlib
import time
from typing import Any, Callable

import scenarios
from attachment_scenarios import (ContestedVolume, RecordedGuest, contest_volumes, fail_gateways,
                                  inject_faults_and_wipe, rebuild_store)
from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from nvme_connection import NvmeConnection
from nvme_host import NvmeHost, create_export, delete_export
from operator_client import wait_until
from record import SUCCESS, get_time
from recorder import Connection, VolumeClients

VOLUME_COUNT = 3
CLIENT_RATE = 60


class NvmeClients(VolumeClients):
    """A writer and a reader on each gateway use NVMe exports, and a further reader uses NBD."""

    def __init__(self, run: AuditRun, name: str) -> None:
        run.cluster.run_command("volume", "create", name, "--size", "1M")
        gateways = run.cluster.list_nodes("gateway")
        exports = [create_export(run, name, gateway)
                   for gateway in [run.random.choice(gateways), *gateways]]
        self.exports = {export["host"]: export for export in exports}
        writer_host, *reader_hosts = self.exports
        super().__init__(name, True, [*reader_hosts, run.random.choice(run.cluster.list_uris())],
                         CLIENT_RATE, run.random.getrandbits(32), run.record_directory)
        self.writer_uris = [writer_host]

    async def try_connect(self, uri: str, index: int) -> Connection | None:
        if uri not in self.exports:
            return await super().try_connect(uri, index)
        connection = NvmeConnection(index)
        return connection if await connection.connect_export(self.exports[uri]) else None


def use_nvme_during(run: AuditRun, *fault_scenarios: Callable[[AuditRun], None]) -> None:
    volumes = [NvmeClients(run, f"nvme{run.random.getrandbits(32):08x}")
               for _ in range(VOLUME_COUNT)]

    def wait_for_hosts() -> None:
        start_time = get_time()
        wait_until(lambda: all(min(volume.success_times.values()) > start_time
                               for volume in volumes),
                   HEAL_TIMEOUT_SECONDS, "a successful request of every NVMe host")

    executor = concurrent.futures.ThreadPoolExecutor(VOLUME_COUNT)
    futures = [executor.submit(asyncio.run, volume.run_clients()) for volume in volumes]
    try:
        wait_for_hosts()
        for scenario in fault_scenarios:
            scenario(run)
            run.wait_for_healing()
            wait_for_hosts()
            # Each host abandons its controller with pending requests.
            for volume in volumes:
                volume.reconnect_time = get_time()
    finally:
        for volume in volumes:
            volume.is_stopping = True
    for volume, future in zip(volumes, futures):
        future.result(HEAL_TIMEOUT_SECONDS)
        volume.file.flush()


def use_nvme_during_faults(run: AuditRun) -> None:
    use_nvme_during(run, inject_faults_and_wipe, fail_gateways, scenarios.kill_cluster)


def use_nvme_during_cluster_rollback(run: AuditRun) -> None:
    """The checker must fail."""
    use_nvme_during(run, scenarios.roll_back_cluster)


class NvmeContestedVolume(ContestedVolume):
    """Each guest is a host with its own export."""

    def start_guest(self, gateway: str, connection: int | None = None,
                    host: NvmeHost | None = None) -> RecordedGuest:
        return super().start_guest(gateway, connection, host or self.create_host(gateway))

    def create_host(self, gateway: str, *options: str) -> NvmeHost:
        return NvmeHost(create_export(self.run, self.volume["name"], gateway, *options))

    def get_host(self, guest: RecordedGuest) -> NvmeHost:
        assert isinstance(guest.process, NvmeHost)
        return guest.process

    def stop_guest(self, guest: RecordedGuest, is_killed: bool | None = None) -> None:
        super().stop_guest(guest, is_killed=True)
        self.get_host(guest).disconnect()
        delete_export(self.run, self.volume["name"], self.get_host(guest).export)

    def migrate_guest(self) -> None:
        """The source keeps running, and its writes must fail after the target's first."""
        gateway = self.choose_gateway()
        self.boot_guest(self.start_guest(gateway, host=self.create_host(gateway, "--handover")))

    def delete_running_export(self) -> None:
        """Take the volume from a host that keeps writing."""
        former_owner = self.writer
        connection, start_time = next(self.clients.connection_indexes), get_time()
        delete_export(self.run, self.volume["name"], self.get_host(former_owner).export)
        self.clients.record_operation("attach", connection, 0, 0, [], start_time, get_time(),
                                      SUCCESS)
        time.sleep(self.random.uniform(0, 0.5))
        self.guests.remove(former_owner)
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(self.get_host(former_owner).disconnect)
            cleanup.callback(former_owner.stop, is_killed=True)
            self.boot_guest(self.start_guest(self.choose_gateway()))

    def list_steps(self) -> list[Callable[[], None]]:
        return [self.migrate_guest, self.migrate_guest, self.delete_running_export,
                self.delete_running_export, self.start_second_guest, self.restart_guest,
                self.replace_host]


def move_nvme_hosts_during(run: AuditRun, inject_faults: Callable[[AuditRun], Any]) -> None:
    contest_volumes(run, lambda: inject_faults(run), NvmeContestedVolume)


def move_nvme_hosts_during_faults(run: AuditRun) -> None:
    move_nvme_hosts_during(run, inject_faults_and_wipe)


def move_nvme_hosts_during_gateway_faults(run: AuditRun) -> None:
    move_nvme_hosts_during(run, fail_gateways)


def move_nvme_hosts_during_rebuild(run: AuditRun) -> None:
    move_nvme_hosts_during(run, rebuild_store)
