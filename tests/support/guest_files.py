"""A workload for the Linux guest, which writes and verifies files on ext4."""

import re
from pathlib import Path

from cluster import run_program, wait_until
from virtual_machine import GuestConsole, VirtualMachine

READAHEAD_FLAG = 0x80000  # REQ_RAHEAD in Linux 6.1.
# Overwrites 16 files in turn with new random data. Before each overwrite it reads the file from the
# disk and compares it with the checksum that it kept in the guest's memory.
WRITER_SCRIPT = """
count=0;
while [ ! -e /tmp/stop ]; do
  name=file$((count % 16));
  if [ -e /tmp/$name.md5 ]; then
    echo 1 >/proc/sys/vm/drop_caches;
    md5sum -c -s /tmp/$name.md5 || echo "checksum mismatch in $name" >&2;
  fi;
  head -c $((100000 + count % 7 * 50001)) /dev/urandom >/tmp/data;
  md5sum </tmp/data | sed "s|-|/mnt/$name|" >/tmp/$name.md5;
  dd if=/tmp/data of=/mnt/$name bs=64k conv=fsync status=none;
  count=$((count + 1));
  echo $count >/tmp/count.new;
  mv /tmp/count.new /tmp/count;
done
"""


def start_file_writer(machine: GuestConsole, device: str = "/dev/vda") -> None:
    machine.run(f"/sbin/mkfs.ext4 -q {device} && mount -t ext4 -o discard {device} /mnt")
    machine.run(f"echo 0 >/tmp/count; ({' '.join(WRITER_SCRIPT.split())}) 2>/tmp/errors &")
    wait_for_writes(machine, 16)


def install_system(machine: GuestConsole) -> None:
    """Copies the guest's programs and its init to the file system at /mnt."""
    machine.run("cp -a /bin /init /lib* /modules /mnt && mkdir /mnt/dev && sync")


def boot_from_disk(machine: GuestConsole) -> None:
    """Continues as a distribution's initramfs does: /dev/vda becomes the root, and its init runs.
    Nothing of the initramfs remains."""
    machine.run("mount -t ext4 /dev/vda /mnt && umount /proc /sys")
    machine.run("mount --move /dev /mnt/dev && exec switch_root -c /dev/console /mnt /init")
    assert machine.run("awk '$2 == \"/\" { print $1, $3 }' /proc/mounts") == "/dev/vda ext4"


def wait_for_writes(machine: GuestConsole, file_count: int = 4) -> None:
    expected = int(machine.run("cat /tmp/count")) + file_count
    wait_until(lambda: int(machine.run("sleep 0.2; cat /tmp/count")) >= expected,
               f"the guest has written {expected} files")


def is_cancelled_readahead(line: str) -> bool:
    """Linux drops a readahead when it resets an NVMe controller, and reads the pages again once
    they are needed. It logs that for the hidden device of the path."""
    match = re.search(r"I/O error, dev nvme\d+c\d+n1, .* op 0x0:\(READ\) flags (\w+)", line)
    return match is not None and int(match[1], 16) & READAHEAD_FLAG != 0


def check_files(machine: GuestConsole, device: str = "/dev/vda") -> None:
    """Stops the writer, compares each file after a remount, and unmounts the file system."""
    machine.run("touch /tmp/stop; wait")
    assert machine.run("cat /tmp/errors") == ""
    machine.run(f"umount /mnt && mount -t ext4 {device} /mnt")
    assert machine.run("cat /tmp/*.md5 | md5sum -c").count(": OK") == 16
    machine.run("umount /mnt")
    kernel_log = machine.run("dmesg")
    errors = re.findall(r".*(?:I/O error|EXT4-fs (?:error|warning)).*", kernel_log)
    assert all(map(is_cancelled_readahead, errors)), kernel_log


def check_image(nbd_uri: str, image: Path) -> None:
    run_program("nbdcopy", nbd_uri, image)
    run_program("/sbin/e2fsck", "-f", "-n", image)


def verify_file_system(machine: VirtualMachine, nbd_uri: str) -> None:
    """Stops the guest after it has checked its files, and then runs e2fsck on the volume."""
    check_files(machine)
    machine.quit()
    check_image(nbd_uri, machine.directory / "disk.img")
