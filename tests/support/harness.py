"""Local clusters and NBD clients whose failed preconditions raise SetupError, so that only a test's
own assertions count as its bug. Every wait has a timeout, in seconds."""
import contextlib
import json
import re
import select
import subprocess
import time

import nbd

import cluster as local_cluster

CATENA_BINARY = local_cluster.CATENA
# `make previous-release` builds these.
CATENA_0_2_1_BINARY = local_cluster.REPOSITORY / "build/releases/0.2.1/catena"
CATENA_0_3_0_BINARY = local_cluster.REPOSITORY / "build/releases/0.3.0/catena"
CURRENT_FORMAT = 4
BLOCK_SIZE = 4096
COMMAND_TIMEOUT = 120
IO_TIMEOUT = 30
HEAL_TIMEOUT = 60
# A client may be denied by an error or by holding its request. After this long, it counts as held.
HELD_REQUEST_TIMEOUT = 10
CONFIG_NODES = [f"{role}-{index}" for role in ("config", "etcd") for index in (1, 2, 3)]


class SetupError(Exception):
    """A precondition failed, so the test says nothing about its fault."""


def require_condition(condition, message):
    if not condition:
        raise SetupError(message)


@contextlib.contextmanager
def convert_setup_errors():
    """Raises SetupError for a failed assertion of the shared fixtures."""
    try:
        yield
    except AssertionError as error:
        require_condition(False, f"a precondition failed: {error}")


def wait_until(predicate, timeout, interval=0.2):
    """Returns whether `predicate` became true within `timeout`."""
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() >= deadline:
            return False
        time.sleep(interval)
    return True


def make_block(character):
    return character.encode() * BLOCK_SIZE


def parse_qemu_arguments(arguments):
    """Returns the values of the -object arguments, and the options of the one -blockdev."""
    pairs = list(zip(arguments, arguments[1:]))
    blockdevs = [json.loads(value) for option, value in pairs if option == "-blockdev"]
    require_condition(len(blockdevs) == 1, f"expected one -blockdev in arguments={arguments}")
    return [value for option, value in pairs if option == "-object"], blockdevs[0]


class NbdClient:
    """A libnbd connection to the server and export of `qemu_arguments`. It does not reconnect."""

    def __init__(self, qemu_arguments):
        options = parse_qemu_arguments(qemu_arguments)[1]
        self.handle = nbd.NBD()
        self.handle.set_export_name(options["export"])
        self.handle.aio_connect_unix(options["server"]["path"])
        require_condition(self.poll_until(self.handle.aio_is_ready, IO_TIMEOUT),
                          f"no NBD handshake within {IO_TIMEOUT} s: options={options}")

    def poll_until(self, predicate, timeout):
        deadline = time.monotonic() + timeout
        while not predicate():
            if time.monotonic() >= deadline:
                return False
            self.handle.poll(100)
        return True

    def wait_for_reply(self, cookie, timeout):
        return self.poll_until(lambda: self.handle.aio_command_completed(cookie), timeout)

    def start_write(self, data, first_block):
        buffer = nbd.Buffer.from_bytearray(bytearray(data))
        return self.handle.aio_pwrite(buffer, first_block * BLOCK_SIZE)

    def write_data(self, data, first_block):
        require_condition(self.wait_for_reply(self.start_write(data, first_block), IO_TIMEOUT),
                          f"no reply to the write of block {first_block} within {IO_TIMEOUT} s")

    def write_blocks(self, character, first_block, block_count):
        """Sends one request for each block, so that each block takes one log index."""
        for block in range(first_block, first_block + block_count):
            self.write_data(make_block(character), block)

    def read_data(self, first_block, block_count=1):
        """Returns None if the read fails or has no reply within IO_TIMEOUT."""
        buffer = nbd.Buffer(block_count * BLOCK_SIZE)
        with contextlib.suppress(nbd.Error):
            cookie = self.handle.aio_pread(buffer, first_block * BLOCK_SIZE)
            if self.wait_for_reply(cookie, IO_TIMEOUT):
                return bytes(buffer.to_bytearray())
        return None

    def close_connection(self):
        with contextlib.suppress(nbd.Error):
            self.handle.aio_disconnect(0)
            self.poll_until(self.handle.aio_is_closed, 1)


class VirtualMachine:
    """QEMU's NBD client without a guest: qemu-io with `qemu_arguments`. It accesses block 0."""

    PROMPT = "qemu-io> "

    def __init__(self, qemu_arguments, server=None, timeout=IO_TIMEOUT, repeats_open=False):
        objects, options = parse_qemu_arguments(qemu_arguments)
        options.setdefault("auto-read-only", False)  # The default of -blockdev.
        # Otherwise QEMU repeats a refused negotiation.
        options["open-timeout"] = HEAL_TIMEOUT if repeats_open else 0
        if server:
            options["server"] = server
        self.process = subprocess.Popen(
            ["qemu-io", *(f"--object={value}" for value in objects), "-f", "raw",
             "json:" + json.dumps({"file": options})],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0)
        self.output = ""
        self.is_open = self.wait_for_prompt(timeout)

    def is_idle(self):
        return self.output.endswith(self.PROMPT) and self.process.poll() is None

    def wait_for_prompt(self, timeout):
        deadline = time.monotonic() + timeout
        while not self.output.endswith(self.PROMPT):
            remaining_seconds = max(0, deadline - time.monotonic())
            if not select.select([self.process.stdout], [], [], remaining_seconds)[0]:
                return False
            if not (chunk := self.process.stdout.read(65536)):
                return False
            self.output += chunk.decode(errors="replace")
        return True

    def send_command(self, command):
        """Returns False if the disk did not open or an earlier command is still unanswered."""
        if not self.is_idle():
            return False
        self.output = ""
        self.process.stdin.write(f"{command}\n".encode())
        return True

    def start_write(self, character):
        return self.send_command(f"write -P {ord(character)} 0 {BLOCK_SIZE}")

    def wait_for_write(self, timeout):
        return self.wait_for_prompt(timeout) and f"wrote {BLOCK_SIZE}/" in self.output

    def try_write(self, character, timeout=IO_TIMEOUT):
        """Fills block 0 with `character`. Returns whether that was acknowledged in `timeout`."""
        return self.start_write(character) and self.wait_for_write(timeout)

    def write_block(self, character):
        require_condition(self.try_write(character),
                          f"the write of {character!r} failed: output={self.output!r}")

    def read_character(self, timeout=IO_TIMEOUT):
        """Returns the first byte of block 0, or None after an error or `timeout`."""
        # The gateway takes a read of exactly sector 0 for QEMU's geometry probe.
        if self.send_command("read -v 0 1024") and self.wait_for_prompt(timeout):
            if match := re.search(r"00000000:\s+([0-9a-f]{2})", self.output):
                return chr(int(match[1], 16))
        return None

    def quit_process(self):
        """Disconnects cleanly, as QEMU does when it quits."""
        if self.send_command("quit"):
            self.process.wait(IO_TIMEOUT)
        self.kill_process()

    def kill_process(self):
        self.process.kill()
        self.process.wait(IO_TIMEOUT)
        self.process.stdin.close()
        self.process.stdout.close()


class Cluster(local_cluster.Cluster):
    """The cluster whose cluster.toml is in `directory`. `exit_stack` stops its clients."""

    def __init__(self, directory, exit_stack):
        super().__init__(directory)
        self.exit_stack = exit_stack
        self.binary = CATENA_BINARY

    def run_process(self, *arguments, **options):
        return local_cluster.run_program(self.binary, *arguments, check=False, env=self.environment,
                                         stdin=subprocess.DEVNULL, **options)

    def run(self, *arguments, check=True, **options):
        """Unlike the base class, this does not repeat a read that has a stale answer."""
        result = self.run_process(*arguments, **options)
        require_condition(result.returncode == 0 or not check, f"command failed: {result}")
        return result

    def run_command(self, *arguments):
        """Returns the stdout of a command that must succeed."""
        return self.run(*arguments).stdout

    def try_command(self, *arguments):
        """Returns True on success, and False on a refusal: exit status 1 with a message."""
        result = self.run_process(*arguments)
        is_refused = result.returncode == 1 and result.stderr.strip()
        require_condition(result.returncode == 0 or is_refused,
                          f"command neither succeeded nor was refused: {result}")
        return result.returncode == 0

    def restart_with_binary(self, binary):
        """Follows CHANGELOG.md: stops the gateways, then all other nodes, and starts `binary`."""
        self.stop("gateway-1", "gateway-2")
        self.down()
        self.binary = binary
        self.up()
        require_condition(self.wait_for_health(), "not healthy after the restart")

    def start_from_fixture(self, name):
        """Starts the stopped cluster of an earlier release; see tests/fixtures/README.md."""
        local_cluster.extract_fixture(name, self.directory)
        self.start()

    def get_store_path(self, server):
        return self.directory / "data" / server / "store"

    def wait_for_health(self, timeout=HEAL_TIMEOUT):
        """Returns whether every volume and config replica became healthy within `timeout`."""
        return self.run_process("status", "--wait", "--timeout", f"{timeout}s").returncode == 0

    def explain_volume(self, volume):
        return self.run_process("volume", "explain", volume).stdout

    def check_store(self, server):
        """Returns the fsck report of a stopped server, or None if fsck cannot open its store."""
        output = self.run_process("fsck", "--json", self.get_store_path(server)).stdout
        (report,) = json.loads(output)
        return None if "error" in report else report

    def get_qemu_arguments(self, volume, gateway="gateway-1", *options):
        return self.run_json("volume", "qemu-args", volume, "--gateway", gateway, *options)

    def connect_client(self, volume, gateway="gateway-1"):
        client = NbdClient(self.get_qemu_arguments(volume, gateway))
        self.exit_stack.callback(client.close_connection)
        return client

    def start_qemu(self, qemu_arguments, server=None, **options):
        """Returns a VM whose `is_open` is False if it has not opened its disk within `timeout`."""
        machine = VirtualMachine(qemu_arguments, server, **options)
        self.exit_stack.callback(machine.kill_process)
        return machine

    def start_vm(self, volume, gateway="gateway-1", *options):
        machine = self.start_qemu(self.get_qemu_arguments(volume, gateway, *options))
        require_condition(machine.is_open, f"cannot open {volume}: output={machine.output!r}")
        return machine

    def try_start_vm(self, volume, gateway="gateway-1"):
        """Returns None if `volume qemu-args` or the gateway refuses the VM."""
        result = self.run_process("volume", "qemu-args", volume, "--gateway", gateway, "--json")
        if result.returncode == 1 and result.stderr.strip():
            return None
        require_condition(result.returncode == 0, f"command failed: {result}")
        machine = self.start_qemu(json.loads(result.stdout))
        return machine if machine.is_open else None
