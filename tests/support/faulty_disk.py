"""Moves a store to a loop device whose backing file is served over FUSE and can fail."""
import ctypes
import errno
import multiprocessing
import os
import struct
import subprocess
import time

from harness import BLOCK_SIZE, require_condition

MNT_DETACH = 2
LOOKUP, FORGET, GETATTR, OPEN, READ, WRITE, STATFS, RELEASE = 1, 2, 3, 14, 15, 16, 17, 18
FSYNC, FLUSH, INIT, INTERRUPT, BATCH_FORGET = 20, 25, 26, 36, 42
FOPEN_DIRECT_IO, FUSE_BIG_WRITES = 1, 1 << 5
# FAIL_FLUSH and FAIL_WRITE fail one request for the data area, and then revert to NO_FAULT.
# FAIL_READS fails every read, and DELAY_READS delays it, until the caller resets the fault.
NO_FAULT, FAIL_FLUSH, FAIL_WRITE, FAIL_READS, DELAY_READS = range(5)
READ_DELAY = 0.015  # For each request, as on a hard disk.
libc = ctypes.CDLL(None, use_errno=True)


def get_data_offset(descriptor):
    log_blocks, checkpoint_blocks, page_blocks = struct.unpack("<3Q", os.pread(descriptor, 24, 64))
    return (1 + log_blocks + 2 * checkpoint_blocks + page_blocks) * BLOCK_SIZE


def serve_disk(fuse_descriptor, path, fault):
    """Serves `path` as a FUSE file, with the fault that the shared value `fault` selects.

    A failed flush discards the unflushed writes, as the Linux page cache of a virtual disk does.
    """
    disk = os.open(path, os.O_RDWR)
    size, data_offset, undo_log = os.fstat(disk).st_size, get_data_offset(disk), []

    def encode_attributes(node):
        mode = 0o40755 if node == 1 else 0o100600
        return struct.pack("<6Q10I", node, size, 0, 0, 0, 0, 0, 0, 0, mode, 1, 0, 0, 0, 4096, 0)

    while True:
        try:
            request = os.read(fuse_descriptor, 1 << 20)
        except OSError:  # The file system was unmounted.
            return
        opcode, unique, node = struct.unpack_from("<4xIQQ", request)
        error, reply = 0, b""
        if opcode in (FORGET, BATCH_FORGET, INTERRUPT):
            continue
        if opcode == INIT:
            reply = struct.pack("<4I2HI40x", 7, 31, 0, FUSE_BIG_WRITES, 16, 12, 128 << 10)
        elif opcode == LOOKUP:
            reply = struct.pack("<4Q8x", 2, 0, 3600, 3600) + encode_attributes(2)
        elif opcode == GETATTR:
            reply = struct.pack("<Q8x", 3600) + encode_attributes(node)
        elif opcode == OPEN:
            reply = struct.pack("<QI4x", 0, FOPEN_DIRECT_IO)
        elif opcode == STATFS:
            reply = struct.pack("<40xI36x", BLOCK_SIZE)
        elif opcode == READ and fault.value == FAIL_READS:
            error = errno.EIO
        elif opcode == READ:
            offset, length = struct.unpack_from("<QI", request, 48)
            reply = os.pread(disk, length, offset)
            if fault.value == DELAY_READS:
                time.sleep(READ_DELAY)
        elif opcode == WRITE:
            offset, length = struct.unpack_from("<QI", request, 48)
            if fault.value == FAIL_WRITE and offset >= data_offset:
                fault.value, error = NO_FAULT, errno.EIO
            else:
                undo_log.append((offset, os.pread(disk, length, offset)))
                os.pwrite(disk, request[80:], offset)
                reply = struct.pack("<I4x", length)
        elif opcode == FSYNC:
            if fault.value == FAIL_FLUSH and any(offset >= data_offset for offset, _ in undo_log):
                fault.value, error = NO_FAULT, errno.EIO
                for offset, previous_content in reversed(undo_log):
                    os.pwrite(disk, previous_content, offset)
            undo_log.clear()
        elif opcode not in (RELEASE, FLUSH):
            error = errno.ENOSYS
        os.write(fuse_descriptor, struct.pack("<IiQ", 16 + len(reply), -error, unique) + reply)


def move_store_to_faulty_device(cluster, server, initial_fault=NO_FAULT, is_started=True):
    """Restarts `server` on a loop device. Returns the shared value that selects its fault."""
    cluster.stop(server)
    backing_path = cluster.directory / f"{server}.img"
    mount_point = cluster.directory / f"{server}.mount"
    cluster.get_store_path(server).rename(backing_path)
    mount_point.mkdir()
    descriptor = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={descriptor},rootmode=40000,user_id=0,group_id=0".encode()
    require_condition(libc.mount(b"disk", bytes(mount_point), b"fuse", 0, options) == 0,
                      f"cannot mount {mount_point}: errno={ctypes.get_errno()}")
    fault = multiprocessing.Value("i", initial_fault)
    process = multiprocessing.Process(target=serve_disk, args=(descriptor, backing_path, fault))
    process.start()
    os.close(descriptor)
    cluster.exit_stack.callback(process.kill)
    cluster.exit_stack.callback(libc.umount2, bytes(mount_point), MNT_DETACH)
    device = subprocess.check_output(["losetup", "--find", "--show", mount_point / "disk"],
                                     text=True).strip()
    cluster.exit_stack.callback(subprocess.run, ["losetup", "--detach", device])
    cluster.exit_stack.callback(cluster.kill, server)
    cluster.get_store_path(server).symlink_to(device)
    if is_started:
        cluster.start(server)
    return fault
