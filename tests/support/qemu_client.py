"""QEMU's NBD client without a guest: a qemu-io process that accesses the first block."""

import json
import re
import select
import subprocess
import time
from typing import Any

from cluster import TIMEOUT_SECONDS

PROMPT = "qemu-io> "


def parse_qemu_arguments(arguments: list[str]) -> tuple[list[str], dict[str, Any]]:
    """Returns the values of the -object arguments, and the options of the one -blockdev."""
    objects = [value for option, value in zip(arguments, arguments[1:]) if option == "-object"]
    return objects, json.loads(arguments[arguments.index("-blockdev") + 1])


class QemuClient:
    """Opens the disk of `volume qemu-args`, with `overrides` in its -blockdev options."""

    def __init__(self, arguments: list[str], **overrides: object) -> None:
        objects, options = parse_qemu_arguments(arguments)
        # False is the default of -blockdev. With an open timeout, QEMU would repeat a refusal.
        options.update({"auto-read-only": False, "open-timeout": 0, **overrides})
        self.process = subprocess.Popen(
            ["qemu-io", *(f"--object={value}" for value in objects), "-f", "raw",
             "json:" + json.dumps({"file": options})],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0)
        self.opening_output = self.read_output()

    def read_output(self) -> str:
        """Returns the output up to the next prompt or the exit. Fails if QEMU hangs."""
        assert self.process.stdout
        output = ""
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not output.endswith(PROMPT):
            timeout = max(0, deadline - time.monotonic())
            assert select.select([self.process.stdout], [], [], timeout)[0], f"hangs: {output}"
            if not (chunk := self.process.stdout.read(65536)):
                break
            output += chunk.decode(errors="replace")
        return output

    def send_command(self, command: str) -> None:
        assert self.process.stdin and self.process.poll() is None, self.opening_output
        self.process.stdin.write(f"{command}\n".encode())

    def start_write(self, character: str) -> None:
        self.send_command(f"write -P {ord(character)} 0 4096")

    def try_write(self, character: str) -> str:
        """Fills the block with `character`. Returns "ok", or the text of the error."""
        self.start_write(character)
        output = self.read_output()
        return "ok" if "wrote 4096/" in output else get_error(output)

    def write_block(self, character: str) -> None:
        assert self.try_write(character) == "ok"

    def read_block(self) -> str:
        """Returns the block's first character, or the text of the error."""
        self.send_command("read -v 0 512")
        output = self.read_output()
        match = re.search(r"00000000:\s+([0-9a-f]{2})", output)
        return chr(int(match[1], 16)) if match else get_error(output)

    def quit_process(self) -> None:
        """Disconnects cleanly."""
        self.send_command("quit")
        self.process.communicate(timeout=TIMEOUT_SECONDS)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait(TIMEOUT_SECONDS)


def get_error(output: str) -> str:
    match = re.search(r"failed: (.*)", output)
    assert match, output
    return match[1]
