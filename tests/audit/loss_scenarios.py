"""Losses of data beyond the guarantees, which must be reported, bounded and final."""

import contextlib
import mmap
import os
import time
from typing import Any, Iterator

from audit_run import HEAL_TIMEOUT_SECONDS, AuditRun
from guest_process import GuestProcess
from operator_client import AuditError, wait_until
from record import BLOCK_BYTES, SUCCESS
from scenarios import (rebuild_config, restart_on_disk, roll_back_nodes, save_snapshots,
                       wait_for_rollback_report, wipe_nodes)
from transient_faults import record_fault, stop_nodes

BLOCK_COUNT = 64
# An idle store confirms its last group within 400 ms, and damage before that is a torn write.
SETTLE_SECONDS = 1


class ScratchVolume:
    """A volume with one client, and the blocks that it must return. None stands for EIO."""

    def __init__(self, run: AuditRun, name: str) -> None:
        self.run = run
        self.name = name
        self.uri = run.cluster.list_uris()[0].replace("{volume}", name)
        self.guest = GuestProcess(self.uri)
        self.blocks: dict[int, bytes | None] = {}

    def get_record(self) -> Any:
        return self.run.cluster.get_json("volume", "show", self.name)

    def get_chain(self) -> list[str]:
        chain = self.run.cluster.get_chains()[self.name]
        return self.run.random.sample(chain, len(chain))

    def write_blocks(self, indexes: range) -> None:
        blocks = {index: os.urandom(BLOCK_BYTES) for index in indexes}
        outcome = self.guest.write_bytes(indexes.start * BLOCK_BYTES, b"".join(blocks.values()))
        if outcome != SUCCESS:
            raise AuditError(f"a write of blocks={indexes} of {self.name} got {outcome}")
        self.blocks.update(blocks)

    def verify_blocks(self, phase: str) -> None:
        replies = {index: self.guest.read_bytes(index * BLOCK_BYTES, BLOCK_BYTES)
                   for index in self.blocks}
        if outcomes := {index: replies[index][0] for index, block in self.blocks.items()
                        if replies[index] != ((SUCCESS, block) if block else ("EIO", b""))}:
            self.run.record_failure(f"{self.name} has wrong blocks {phase}: {outcomes}")

    def verify_copies(self, members: list[str], phase: str) -> None:
        """Verify the volume, and again after the loss of `members`."""
        self.run.wait_for_healing()
        self.verify_blocks(phase)
        restart_on_disk(self.run, members, wipe_nodes)
        self.run.wait_for_healing()
        self.verify_blocks(f"{phase} and the loss of {members}")

    def damage_block(self, index: int, servers: list[str]) -> None:
        block = self.blocks[index]
        assert block
        with record_fault(self.run, "bit rot", servers, block_index=index):
            for server in servers:
                with ((self.run.cluster.get_data_directory(server) / "store").open("r+b") as file,
                      mmap.mmap(file.fileno(), 0) as content):
                    if (offset := content.rfind(block)) < 0:
                        raise AuditError(f"{server} lacks block={index} of {self.name}")
                    content[offset] ^= 0xFF
                    content.flush()

    def restart_guest(self) -> None:
        self.guest.kill()
        self.guest = GuestProcess(self.uri)

    def verify_loss_report(self) -> None:
        if "Data loss" not in self.run.cluster.run_command("volume", "show", self.name):
            self.run.record_failure(f"volume show omits the data loss of {self.name}")


@contextlib.contextmanager
def create_scratch_volume(run: AuditRun, name: str) -> Iterator[ScratchVolume]:
    run.cluster.run_command("volume", "create", name, "--size", "1M")
    volume = ScratchVolume(run, name)
    volume.write_blocks(range(BLOCK_COUNT))
    run.wait_for_healing()
    time.sleep(SETTLE_SECONDS)
    yield volume
    volume.guest.kill()
    run.cluster.run_command("volume", "delete", name, "--force")


def lose_blocks(run: AuditRun) -> None:
    """Damage one block on all members, and three others on two members each."""
    with create_scratch_volume(run, "damaged") as volume:
        chain = volume.get_chain()
        lost_index, *indexes = run.random.sample(range(BLOCK_COUNT), 1 + len(chain))
        for index, intact_server in zip(indexes, chain):
            volume.damage_block(index, [server for server in chain if server != intact_server])
        volume.damage_block(lost_index, chain)
        volume.blocks[lost_index] = None
        volume.verify_blocks("after the damage")
        wait_until(lambda: volume.get_record()["lost_ranges"], HEAL_TIMEOUT_SECONDS,
                   "the report of the lost block")
        # A drain keeps every intact copy available, and the new member must not invent the block.
        with record_fault(run, "drain", chain[:1]):
            run.cluster.run_command("server", "drain", chain[0], "--wait")
        run.cluster.run_command("server", "add", chain[0])
        volume.verify_blocks("after a drain")
        lost_ranges = volume.get_record()["lost_ranges"]
        if lost_ranges != [{"offset": lost_index * BLOCK_BYTES, "length": BLOCK_BYTES}]:
            run.record_failure(f"lost_ranges={lost_ranges}, expected only block={lost_index}")
        volume.write_blocks(range(lost_index, lost_index + 1))
        wait_until(lambda: not volume.get_record()["lost_ranges"], HEAL_TIMEOUT_SECONDS,
                   "the end of the report after the overwrite")
        volume.verify_blocks("after the overwrite")


def confirm_old_disk(run: AuditRun) -> None:
    """Discard writes with `volume confirm`. They must not return with the other members."""
    with create_scratch_volume(run, "confirmed") as volume:
        member, *others = volume.get_chain()
        save_snapshots(run, [member])
        saved_blocks = dict(volume.blocks)
        run.cluster.run_command("volume", "attach", volume.name, "gateway-2")
        fenced_guest, volume.guest = volume.guest, GuestProcess(volume.uri)
        for index in range(run.random.randint(1, BLOCK_COUNT // 2)):
            volume.write_blocks(range(index, index + 1))
        volume.blocks = saved_blocks
        with stop_nodes(run, [member, *others]):
            roll_back_nodes(run, [member])
            run.cluster.start_nodes([member])
            volume.restart_guest()
            wait_until(lambda: not run.cluster.run_once("volume", "confirm", volume.name,
                                                        member, "--accept-loss").returncode,
                       HEAL_TIMEOUT_SECONDS, "catena volume confirm")
            outcome = fenced_guest.write_bytes(0, os.urandom(BLOCK_BYTES))
            if outcome not in ("EPERM", "EIO"):
                run.record_failure(f"a fenced write after the confirmation got {outcome}")
            fenced_guest.kill()
            volume.verify_blocks("after the confirmation")
            # The new history is shorter or longer than the discarded one.
            for index in range(run.random.randint(0, BLOCK_COUNT // 2)):
                volume.write_blocks(range(BLOCK_COUNT - index - 1, BLOCK_COUNT - index))
        volume.verify_copies([member], "after the return of the discarded writes")
        volume.verify_loss_report()


def rebuild_without_servers(run: AuditRun) -> None:
    """Force a rebuild that misses a chain change. The writes that followed must not return."""
    cluster = run.cluster
    with create_scratch_volume(run, "forced") as volume:
        former_member, *members = volume.get_chain()
        saved_blocks = dict(volume.blocks)
        etcd_members = cluster.list_nodes("etcd")
        with run.pause_clients():
            cluster.stop_nodes([former_member])
            volume.write_blocks(range(BLOCK_COUNT // 2))
            with (record_fault(run, "config store loss", etcd_members),
                  stop_nodes(run, [*members, *cluster.list_nodes("gateway")])):
                restart_on_disk(run, [*etcd_members, *cluster.list_nodes("config")], wipe_nodes)
                cluster.start_nodes([former_member])
                wait_for_rollback_report(run)
                wait_until(lambda: not cluster.run_once("config", "rebuild", "--force").returncode,
                           HEAL_TIMEOUT_SECONDS, "catena config rebuild --force")
                wait_until(lambda: not cluster.run_once("volume", "confirm", volume.name,
                                                        former_member, "--accept-loss").returncode,
                           HEAL_TIMEOUT_SECONDS, "catena volume confirm")
                cluster.start_nodes(cluster.list_nodes("gateway"))
                volume.blocks = saved_blocks
                volume.restart_guest()
                volume.write_blocks(range(BLOCK_COUNT - 1, BLOCK_COUNT))
            time.sleep(3)
            rebuild_config(run)
        volume.verify_copies([former_member], "after the return of the missing servers")
        volume.verify_loss_report()


def salvage_volume(run: AuditRun) -> None:
    """Lose both members that have the last writes, and continue from the former member."""
    with create_scratch_volume(run, "salvaged") as volume:
        former_member, *members = volume.get_chain()
        saved_blocks = dict(volume.blocks)
        # On a slow machine the hold-down would end, and a new copy would keep the writes.
        run.cluster.run_command("recovery", "pause")
        # The recorded volumes must miss no write on the stopped server.
        with run.pause_clients(), stop_nodes(run, [former_member]):
            volume.write_blocks(range(BLOCK_COUNT // 2))
            restart_on_disk(run, members, wipe_nodes)
        run.cluster.run_command("recovery", "resume")
        volume.blocks = saved_blocks
        volume.restart_guest()
        wait_until(lambda: not run.cluster.run_once("volume", "salvage", volume.name,
                                                    "--accept-loss", "--force").returncode,
                   HEAL_TIMEOUT_SECONDS, "catena volume salvage")
        volume.verify_blocks("after the salvage")
        volume.write_blocks(range(1))
        volume.verify_copies([former_member], "after the salvage")
        volume.verify_loss_report()


def lose_racks(run: AuditRun) -> None:
    """Destroy two racks, after the status has said that the zone survives that."""
    cluster = run.cluster
    wait_until(lambda: cluster.get_json("status")["survives"]["racks"] >= 2 and cluster.is_healed(),
               HEAL_TIMEOUT_SECONDS, "three racks for every volume")
    racks = {server: cluster.nodes[server]["rack"] for server in cluster.list_nodes("storage")}
    for name, chain in cluster.get_chains().items():
        if len({racks[server] for server in chain}) < 3:
            run.record_failure(f"the zone claims to survive two racks, but {name} has {chain}")
    lost_racks = run.random.sample(sorted(set(racks.values())), 2)
    restart_on_disk(run, [server for server, rack in racks.items() if rack in lost_racks],
                    wipe_nodes)
