"""A Linux host in QEMU that connects to an NVMe/TCP export."""
import pytest

from debian_packages import get_package_root
from guest_image import NVME_MODULES, get_kernel
from harness import convert_setup_errors
from nvme_support import DEVICE
from virtual_machine import VirtualMachine

TARGET_ADDRESS = "10.0.2.100"
GUEST_COMMAND_TIMEOUT = 300


# A test has no network, so the packages are downloaded before its namespaces exist.
@pytest.fixture(scope="session")
def guest_packages():
    get_kernel()
    get_package_root("nvme-cli")


@pytest.fixture
def start_linux_host(guest_packages, work_directory):
    """A function that boots a guest and runs the connect command of `export` in it."""
    machines = []

    def start_machine(export):
        address, port = export["address"].split(":")
        machine = VirtualMachine(work_directory / f"host{len(machines)}", [
            "-m", "512M", "-device", "virtio-net-pci,netdev=net,romfile=", "-netdev",
            f"user,id=net,restrict=on,guestfwd=tcp:{TARGET_ADDRESS}:{port}"
            f"-cmd:busybox nc {address} {port}"], is_nvme_host=True)
        machines.append(machine)
        with convert_setup_errors():
            machine.connect(GUEST_COMMAND_TIMEOUT)
            machine.read_result()
            machine.run(" && ".join(f"insmod /modules/{module}.ko" for module in NVME_MODULES))
            machine.run("ip address add 10.0.2.15/24 dev eth0 && ip link set eth0 up")
            machine.run("/sbin/" + export["connect_command"].replace(address, TARGET_ADDRESS))
            machine.run(f"until [ -e {DEVICE} ]; do sleep 0.1; done")
        return machine

    yield start_machine
    for machine in machines:
        machine.process.kill()
        machine.process.wait()
