"""The operator's view of a cluster: the `catena` command and nothing else."""

import json
import subprocess
import time
from pathlib import Path
from typing import Any, Callable

from planted_answers import REPLACEMENTS

COMMAND_TIMEOUT_SECONDS = 300
# A read-only command exits with this status if no leader has confirmed its output.
STALE_EXIT_STATUS = 3
# The time for which the other commands wait for a leader by themselves.
LEADER_TIMEOUT_SECONDS = 30


class AuditError(Exception):
    """The cluster did not behave as documented, and the run cannot continue."""


def wait_until(predicate: Callable[[], object], timeout_seconds: float, description: str) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise AuditError(f"timeout after {timeout_seconds} s waiting for {description}")
        time.sleep(0.25)


class OperatorClient:
    # A key of `planted_answers.REPLACEMENTS`.
    planted_command: str | None = None

    def __init__(self, binary: Path, cluster_file: Path) -> None:
        self.binary = binary
        self.cluster_file = cluster_file

    def run_once(self, *arguments: Any) -> "subprocess.CompletedProcess[str]":
        command = [str(self.binary), "--cluster", str(self.cluster_file), *map(str, arguments)]
        if " ".join(arguments[:2]) == self.planted_command:
            for replacement in REPLACEMENTS[self.planted_command](*arguments[2:]):
                self.run_command(*replacement)
            return subprocess.CompletedProcess(command, 0, "", "")
        return subprocess.run(command, text=True, capture_output=True,
                              timeout=COMMAND_TIMEOUT_SECONDS)

    def run_command(self, *arguments: Any, check: bool = True) -> str:
        deadline = time.monotonic() + LEADER_TIMEOUT_SECONDS
        result = self.run_once(*arguments)
        while result.returncode == STALE_EXIT_STATUS and time.monotonic() < deadline:
            time.sleep(0.1)
            result = self.run_once(*arguments)
        if check and result.returncode:
            raise AuditError(f"{arguments} exited with {result.returncode}: {result.stderr}")
        return result.stdout

    def get_json(self, *arguments: Any) -> Any:
        return json.loads(self.run_command(*arguments, "--json"))

    def get_status(self) -> Any:
        """Return the status, or None if no config leader confirms it."""
        result = self.run_once("status", "--json")
        return None if result.returncode else json.loads(result.stdout)

    def get_leader(self) -> str:
        return str(self.get_json("status")["config"]["leader"])

    def get_chains(self) -> dict[str, list[str]]:
        return {volume["name"]: [member["server"] for member in volume["chain"]]
                for volume in self.get_json("volume", "list")}

    def list_unverified_volumes(self) -> Any:
        """Return the volumes even if no server has verified the restarted leader's store yet."""
        result = self.run_once("volume", "list", "--json")
        if result.returncode not in (0, STALE_EXIT_STATUS):
            raise AuditError(f"volume list exited with {result.returncode}: {result.stderr}")
        return json.loads(result.stdout)

    def list_drained_servers(self) -> list[str]:
        return [server["id"] for server in self.get_json("server", "list")
                if server["mode"] != "active"]

    def is_healed(self) -> bool:
        """Return whether every node is up and every volume has exactly three replicas."""
        status = self.get_status()
        if not status:
            return False
        volumes, config = status["volumes"], status["config"]
        return bool(volumes["healthy"] == volumes["total"]
                    and not volumes["retained_replicas"] and not volumes["pending_deletions"]
                    and not status["servers"]["unreachable"] and not config["rolled_back"]
                    and not config["running_chain_changes"]
                    and all(replica["reachable"] and replica["etcd_state"] == "voter"
                            for replica in config["replicas"]))
