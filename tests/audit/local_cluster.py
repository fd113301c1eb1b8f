"""A `catena dev` cluster whose processes, data directories and network the audit controls."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any, Iterable

from operator_client import OperatorClient, wait_until
from record import BLOCK_BYTES
from sector_codec import MAGIC

NAMESPACE_VARIABLE = "CATENA_AUDIT_NAMESPACE"


def enter_namespaces() -> None:
    """Restart this program in private network and PID namespaces, which end with it."""
    if os.environ.get(NAMESPACE_VARIABLE):
        return
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.environ["PATH"] += ":/usr/sbin"
    user_options = ["--user", "--map-root-user"] if os.geteuid() else []
    # The shell stays as process 1, where it reaps the nodes that `catena dev` detaches.
    os.execvp("unshare", ["unshare", *user_options, "--net", "--pid", "--mount-proc",
                          "--kill-child", "bash", "-c", 'ip link set lo up && "$@"; exit', "bash",
                          sys.executable, *sys.argv])


def run_nft(script: str) -> str:
    if not os.environ.get(NAMESPACE_VARIABLE):
        raise RuntimeError("run_nft requires enter_namespaces")
    return subprocess.run(["nft", "--file", "-"], input=script, text=True, check=True,
                          stdout=subprocess.PIPE).stdout


def copy_directory(source: Path, destination: Path) -> None:
    shutil.rmtree(destination, ignore_errors=True)
    subprocess.run(["cp", "--archive", source, destination], check=True)


def signal_processes(pids: Iterable[int], signal_number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal_number)


class LocalCluster(OperatorClient):
    def __init__(self, binary: Path, directory: Path) -> None:
        super().__init__(binary, directory / "cluster.toml")
        self.directory = directory
        self.nodes: dict[str, Any] = {}
        # The nodes that the audit has stopped. Any other node without a process has crashed.
        self.stopped_nodes: set[str] = set()
        # The nodes that a rolling upgrade has not reached, and the release that they run.
        self.old_nodes: set[str] = set()
        self.old_release = OperatorClient(binary.resolve(), self.cluster_file)

    def run_dev(self, command: str, *arguments: Any) -> str:
        return self.run_command("dev", command, "--dir", self.directory, *arguments)

    def create_nodes(self, *arguments: Any) -> None:
        self.run_dev("up", *arguments)
        self.nodes = {node["id"]: node for node in json.loads(self.run_dev("ps", "--json"))}

    def list_nodes(self, *roles: str) -> list[str]:
        return [node_id for node_id, node in self.nodes.items() if node["role"] in roles]

    def list_uris(self) -> list[str]:
        return [f"{self.nodes[gateway]['nbd_uri']}/{{volume}}"
                for gateway in self.list_nodes("gateway")]

    def get_pids(self) -> dict[str, int]:
        return {node["id"]: node["pid"] for node in json.loads(self.run_dev("ps", "--json"))
                if node["pid"]}

    def list_crashed_nodes(self) -> list[str]:
        return sorted(set(self.nodes) - set(self.get_pids()) - self.stopped_nodes)

    def get_data_directory(self, node_id: str) -> Path:
        return Path(self.nodes[node_id]["data_directory"])

    def get_snapshot_directory(self, node_id: str) -> Path:
        return self.directory / f"snapshot-{node_id}"

    def signal_nodes(self, node_ids: Iterable[str], signal_number: int) -> None:
        pids = self.get_pids()
        signal_processes((pids[node_id] for node_id in set(node_ids) & set(pids)), signal_number)

    def stop_nodes(self, node_ids: list[str], signal_number: int = signal.SIGKILL) -> None:
        self.stopped_nodes.update(set(node_ids) & set(self.get_pids()))
        if signal_number == signal.SIGKILL:  # No node may react to the end of an earlier one.
            self.signal_nodes(node_ids, signal.SIGSTOP)
        self.signal_nodes(node_ids, signal_number)
        self.signal_nodes(node_ids, signal.SIGCONT)
        wait_until(lambda: set(node_ids).isdisjoint(self.get_pids()), 120,
                   f"{node_ids} to exit on signal {signal_number}")

    def start_nodes(self, node_ids: Iterable[str]) -> None:
        stopped_nodes = self.stopped_nodes.intersection(node_ids)
        self.stopped_nodes -= stopped_nodes
        for release, nodes in [(self.old_release, stopped_nodes & self.old_nodes),
                               (self, stopped_nodes - self.old_nodes)]:
            if nodes:
                release.run_command("dev", "start", "--dir", self.directory, *sorted(nodes))

    def save_snapshot(self, node_id: str) -> None:
        copy_directory(self.get_data_directory(node_id), self.get_snapshot_directory(node_id))

    def restore_snapshot(self, node_id: str) -> None:
        copy_directory(self.get_snapshot_directory(node_id), self.get_data_directory(node_id))

    def damage_blocks(self, node_id: str, generator: random.Random) -> int:
        """Invert a byte in a tenth of the store's blocks with client data, and count them."""
        capacity_bytes = self.get_json("server", "list")[0]["capacity_bytes"]
        block_count = 0
        with (self.get_data_directory(node_id) / "store").open("r+b", buffering=0) as file:
            # The data area ends the file, and is at least 4% larger than the capacity.
            end = file.seek(0, os.SEEK_END)
            start = end - int(capacity_bytes * 1.04) // BLOCK_BYTES * BLOCK_BYTES
            offsets = range(start, end, BLOCK_BYTES)
            for offset in generator.sample(offsets, len(offsets) // 10):
                block = os.pread(file.fileno(), BLOCK_BYTES, offset)
                if block.startswith(MAGIC):
                    os.pwrite(file.fileno(), bytes([block[-1] ^ 0xFF]), offset + BLOCK_BYTES - 1)
                    block_count += 1
            os.fsync(file.fileno())
        return block_count

    def wipe_node(self, node_id: str) -> None:
        shutil.rmtree(self.get_data_directory(node_id))
        self.get_data_directory(node_id).mkdir(0o700)
