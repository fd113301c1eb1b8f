"""Client processes that take volumes from each other, and names that are reused, during faults."""

import concurrent.futures
import contextlib
import itertools
import os
import random
import secrets
import threading
import time
from pathlib import Path
from typing import Any, Callable

from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from guest_process import GuestProcess
from nvme_host import NvmeHost
from operator_client import wait_until
from record import BLOCK_BYTES, BLOCK_SECTORS, SECTOR_BYTES, SUCCESS, get_time
from recorder import VolumeClients
from scenarios import lose_config_store, overlap_faults, restart_on_disk, wipe_nodes
from transient_faults import (TRANSIENT_FAULTS, filter_links, partition_nodes, pause_nodes,
                              stop_nodes, terminate_nodes)
from write_scenarios import get_clients

CONTESTED_VOLUMES = ["contested0", "contested1", "contested2"]
CONTESTED_BLOCK_COUNT = 16
# A version is the writer's connection index and then a counter, which orders it as fences do.
COUNTER_BITS = 18
MAXIMUM_FENCED_COUNT = 2
REUSED_NAME = "reused"
REFUSAL_SECONDS = 2


def format_uri(run: AuditRun, gateway: str, volume: Any, generator: random.Random) -> str:
    export = generator.choice([volume["name"], f"{volume['name']}:{volume['id']}"])
    node = run.cluster.nodes[gateway]
    if node.get("nbd_socket") and generator.random() < 0.5:
        return f"nbd+unix:///{export}?socket={node['nbd_socket']}"
    return f"{node['nbd_uri']}/{export}"


class RecordedGuest:
    """A process that reads, and after `start_writing` also writes, even when it is outdated."""

    def __init__(self, clients: VolumeClients, gateway: str, process: GuestProcess | NvmeHost,
                 seed: float, connection: int) -> None:
        self.clients = clients
        self.gateway = gateway
        self.process = process
        self.random = random.Random(seed)
        self.connection = connection
        self.counters = itertools.count(1)
        self.is_writer = False
        self.answered_requests: set[tuple[str, int]] = set()
        self.request_lock = threading.Lock()
        self.stop_event = threading.Event()
        self.thread = threading.Thread(target=self.send_requests, daemon=True)
        self.process.read_bytes(0, SECTOR_BYTES)  # QEMU's geometry probe, or the kernel's scan.

    def start_reading(self) -> None:
        self.thread.start()
        self.wait_for_reply("read")

    def send_request(self) -> None:
        first_sector = self.random.randrange(CONTESTED_BLOCK_COUNT) * BLOCK_SECTORS
        sectors = range(first_sector, first_sector + BLOCK_SECTORS)
        offset, codec, start_time = first_sector * SECTOR_BYTES, self.clients.codec, get_time()
        if self.is_writer and self.random.random() < 0.6:
            command, versions = "write", [self.connection << COUNTER_BITS | next(self.counters)]
            outcome = self.process.write_bytes(offset, codec.encode_range(sectors, versions[0]))
        else:
            command = "read"
            outcome, payload = self.process.read_bytes(offset, BLOCK_BYTES)
            versions = codec.decode_range(sectors, payload) if outcome == SUCCESS else []
        self.clients.record_operation(command, self.connection, first_sector, BLOCK_SECTORS,
                                      versions, start_time, get_time(), outcome)
        self.answered_requests.add((command, self.connection))

    def send_requests(self) -> None:
        while not self.stop_event.wait(self.random.expovariate(60)):
            with self.request_lock:
                self.send_request()

    def wait_for_reply(self, command: str) -> None:
        wait_until(lambda: (command, self.connection) in self.answered_requests,
                   HEAL_TIMEOUT_SECONDS, f"a {command} of connection={self.connection}")

    def start_writing(self) -> None:
        self.is_writer = True
        self.wait_for_reply("write")

    def stop(self, is_killed: bool) -> None:
        self.stop_event.set()
        if is_killed:
            self.process.kill()
        if self.thread.is_alive():
            self.thread.join()
        if not is_killed:
            self.process.disconnect()


class ContestedVolume:
    def __init__(self, run: AuditRun, name: str) -> None:
        self.run = run
        self.clients = get_clients(run, name)
        self.volume = run.cluster.get_json("volume", "show", name)
        self.random = random.Random(run.random.random())
        # In the order of their start.
        self.guests: list[RecordedGuest] = []
        # Below that of every writer, so the checker treats its writes as fenced.
        self.refused_connection = next(self.clients.connection_indexes)
        self.writer = self.start_guest(self.choose_gateway())

    def choose_gateway(self) -> str:
        return self.random.choice(self.run.cluster.list_nodes("gateway"))

    def choose_uri(self, gateway: str) -> str:
        return format_uri(self.run, gateway, self.volume, self.random)

    def start_guest(self, gateway: str, connection: int | None = None,
                    host: NvmeHost | None = None) -> RecordedGuest:
        self.guests.append(RecordedGuest(
            self.clients, gateway, host or GuestProcess(self.choose_uri(gateway)),
            self.random.random(),
            next(self.clients.connection_indexes) if connection is None else connection))
        time.sleep(self.random.uniform(0, 0.5))
        return self.guests[-1]

    def stop_guest(self, guest: RecordedGuest, is_killed: bool | None = None) -> None:
        self.guests.remove(guest)
        guest.stop(is_killed=self.random.random() < 0.6 if is_killed is None else is_killed)

    def boot_guest(self, guest: RecordedGuest) -> None:
        self.writer = guest
        guest.start_reading()
        guest.start_writing()
        if len(self.guests) > MAXIMUM_FENCED_COUNT + 1:
            self.stop_guest(self.random.choice(self.guests[:-1]))

    def migrate_guest(self) -> None:
        """The source ends only after the target has resumed, as under libvirt."""
        source, target = self.writer, self.start_guest(self.choose_gateway())
        source.stop_event.set()
        source.thread.join()
        timer = threading.Timer(self.random.uniform(0, 0.3), self.stop_guest, [source])
        timer.start()
        self.writer = target
        target.start_reading()
        target.start_writing()
        timer.join()

    def cancel_migration(self) -> None:
        self.stop_guest(self.start_guest(self.choose_gateway()))

    def start_second_guest(self) -> None:
        guest = self.start_guest(self.choose_gateway(), self.refused_connection)
        guest.start_reading()
        guest.start_writing()
        self.stop_guest(guest)

    def restart_guest(self) -> None:
        self.stop_guest(self.writer)
        self.boot_guest(self.start_guest(self.writer.gateway))

    def export_volume(self) -> None:
        name = self.volume["name"]
        self.run.cluster.run_once("volume", "export", name, "--force",
                                  self.run.cluster.directory / f"{name}.raw")

    def run_volume_command(self, command: str, gateway: str) -> None:
        wait_until(lambda: not self.run.cluster.run_once("volume", command, self.volume["name"],
                                                         gateway).returncode,
                   HEAL_TIMEOUT_SECONDS, f"catena volume {command}")

    def replace_host(self) -> None:
        """Follow the runbook, and leave the former owner running."""
        (gateway,) = set(self.run.cluster.list_nodes("gateway")) - {self.writer.gateway}
        connection, start_time = next(self.clients.connection_indexes), get_time()
        self.run_volume_command("attach", gateway)
        self.clients.record_operation("attach", connection, 0, 0, [], start_time, get_time(),
                                      SUCCESS)
        self.boot_guest(self.start_guest(gateway))

    def hand_over_volume(self) -> None:
        """Give the volume to the newest guest of a gateway, which may be an outdated one."""
        guest = self.random.choice(list({guest.gateway: guest for guest in self.guests}.values()))
        with guest.request_lock:
            self.run_volume_command("handover", guest.gateway)
            guest.connection = next(self.clients.connection_indexes)
        self.writer = guest
        guest.wait_for_reply("write")

    def list_steps(self) -> list[Callable[[], None]]:
        return [self.migrate_guest, self.migrate_guest, self.cancel_migration,
                self.start_second_guest, self.restart_guest, self.export_volume,
                self.hand_over_volume, self.replace_host]

    def change_writers(self, stop_event: threading.Event) -> None:
        try:
            self.boot_guest(self.writer)
            while not stop_event.wait(self.random.uniform(0, 2)):
                self.run.wait_until_commands_are_allowed()
                self.random.choice(self.list_steps())()
        finally:
            for guest in list(self.guests):
                self.stop_guest(guest, is_killed=True)


class TlsContestedVolume(ContestedVolume):
    """Each guest has its own credential, and uses the TLS socket."""

    def __init__(self, run: AuditRun, name: str) -> None:
        self.identities: list[str] = []
        super().__init__(run, name)

    def choose_uri(self, gateway: str) -> str:
        cluster, identity = self.run.cluster, f"guest{secrets.token_hex(8)}"
        key_file = cluster.directory / f"{identity}.psk"
        cluster.run_command("credential", "create", identity, "--tenant", self.volume["tenant"],
                            "--psk-file", key_file)
        self.identities.append(identity)
        socket_path = Path(cluster.nodes[gateway]["nbd_socket"]).with_suffix(".tls")
        return (f"nbds+unix://{identity}@/{self.volume['name']}:{self.volume['id']}"
                f"?socket={socket_path}&tls-psk-file={key_file}")

    def change_writers(self, stop_event: threading.Event) -> None:
        super().change_writers(stop_event)
        for identity in self.identities:
            self.run.cluster.run_command("credential", "revoke", identity, "--force")


def contest_volumes(run: AuditRun, inject_faults: Callable[[], None],
                    volume_type: type[ContestedVolume] = ContestedVolume) -> None:
    volumes = [volume_type(run, name) for name in CONTESTED_VOLUMES]
    stop_event = threading.Event()
    with (run.record_event("contest", contested_volumes=CONTESTED_VOLUMES),
          concurrent.futures.ThreadPoolExecutor(len(volumes)) as executor):
        tasks = [executor.submit(volume.change_writers, stop_event) for volume in volumes]
        try:
            inject_faults()
        finally:
            stop_event.set()
        for task in tasks:
            task.result()


def inject_faults_and_wipe(run: AuditRun) -> None:
    """Overlap transient faults with the loss of one disk, whose copy must get the owner."""
    overlap_faults(run, lambda: restart_on_disk(run, run.choose_nodes(1, "storage"), wipe_nodes))


def migrate_guests_during_faults(run: AuditRun) -> None:
    contest_volumes(run, lambda: inject_faults_and_wipe(run))


def fail_gateways(run: AuditRun) -> None:
    for inject_fault in [stop_nodes, terminate_nodes, *run.random.sample(TRANSIENT_FAULTS, 2)]:
        run.sleep_randomly(1, 3)
        with inject_fault(run, run.choose_nodes(run.random.randint(1, 2), "gateway")):
            run.sleep_randomly(0, 2)
    run.sleep_randomly(2, 3)


def migrate_guests_during_gateway_faults(run: AuditRun) -> None:
    contest_volumes(run, lambda: fail_gateways(run))


def migrate_tls_guests(run: AuditRun) -> None:
    contest_volumes(run, lambda: fail_gateways(run), TlsContestedVolume)


def rebuild_store(run: AuditRun) -> None:
    """The rebuilt store has forgotten earlier attachments, and later ones must still fence."""
    lose_config_store(run)
    time.sleep(10)


def migrate_guests_during_rebuild(run: AuditRun) -> None:
    contest_volumes(run, lambda: rebuild_store(run))


def create_reused_volume(run: AuditRun, gateway: str,
                         guests: contextlib.ExitStack) -> tuple[GuestProcess, bytes]:
    """Create the volume as soon as its name is free, and write a block through `gateway`."""
    wait_until(lambda: not run.cluster.run_once("volume", "create", REUSED_NAME, "--size",
                                                "1M").returncode,
               HEAL_TIMEOUT_SECONDS, f"the creation of {REUSED_NAME}")
    volume = run.cluster.get_json("volume", "show", REUSED_NAME)
    guest = GuestProcess(format_uri(run, gateway, volume, run.random))
    guests.callback(guest.kill)
    payload = os.urandom(BLOCK_BYTES)
    if (outcome := guest.write_bytes(0, payload)) != SUCCESS:
        run.record_failure(f"the first write to {volume} got {outcome}")
    return guest, payload


def reuse_volume_name(run: AuditRun) -> None:
    """Replace a volume while its client's gateway cannot learn of it."""
    cluster = run.cluster

    def cut_off_from_config(run: AuditRun, node_ids: list[str]) -> Any:
        return filter_links(run, "partial partition", node_ids, cluster.list_nodes("config"),
                            "drop")

    for inject_fault in (stop_nodes, pause_nodes, partition_nodes, cut_off_from_config):
        old_gateway, new_gateway = run.choose_nodes(2, "gateway")
        with concurrent.futures.ThreadPoolExecutor() as executor, contextlib.ExitStack() as guests:
            old_guest, _ = create_reused_volume(run, old_gateway, guests)
            with inject_fault(run, [old_gateway]):
                cluster.run_command("volume", "delete", REUSED_NAME, "--force")
                new_guest, payload = create_reused_volume(run, new_gateway, guests)
                reader = GuestProcess(f"{cluster.nodes[old_gateway]['nbd_uri']}/{REUSED_NAME}")
                guests.callback(reader.kill)
                new_read = executor.submit(reader.read_bytes, 0, BLOCK_BYTES)
                old_write = executor.submit(old_guest.write_bytes, 0, os.urandom(BLOCK_BYTES))
                time.sleep(REFUSAL_SECONDS)
            outcomes = [old_write.result(HEAL_TIMEOUT_SECONDS),
                        executor.submit(old_guest.read_bytes, 0,
                                        BLOCK_BYTES).result(HEAL_TIMEOUT_SECONDS)[0]]
            if outcomes != ["EIO", "EIO"]:
                run.record_failure(f"a deleted volume's client got outcomes={outcomes}")
            for outcome, data in (new_read.result(HEAL_TIMEOUT_SECONDS),
                                  new_guest.read_bytes(0, BLOCK_BYTES)):
                if data != payload:
                    run.record_failure(f"a new client of {REUSED_NAME} did not read the new "
                                       f"volume's block: outcome={outcome}")
        cluster.run_command("volume", "delete", REUSED_NAME, "--force")
        run.wait_for_healing()
