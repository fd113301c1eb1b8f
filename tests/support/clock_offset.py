"""Runs nodes with clocks that a test can set back."""
import subprocess

from harness import require_condition

# Subtracts the nanoseconds in the file OFFSET_PATH from each clock whose bit is in CLOCK_MASK.
CLOCK_LIBRARY = """
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

extern "C" int clock_gettime(clockid_t clock, timespec* time) {
  static const auto* offset = static_cast<volatile long*>(
      mmap(nullptr, sizeof(long), PROT_READ, MAP_SHARED, open(OFFSET_PATH, O_RDONLY), 0));
  const long result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock >= 0 && (CLOCK_MASK >> clock & 1)) {
    const long nanoseconds = time->tv_sec * 1'000'000'000 + time->tv_nsec - *offset;
    *time = {nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000};
  }
  return result;
}
"""


def restart_with_clock_offset(cluster, nodes, clocks, directory):
    """Returns the file with the offset by which `clocks` are behind in `nodes`."""
    offset_path, library_path = directory / "offset", directory / "clock.so"
    offset_path.write_bytes(bytes(8))
    subprocess.run(["g++", "-shared", "-fPIC", f'-DOFFSET_PATH="{offset_path}"',
                    f"-DCLOCK_MASK={sum(1 << clock for clock in clocks)}", "-o", library_path,
                    "-x", "c++", "-"], input=CLOCK_LIBRARY, text=True, check=True)
    cluster.stop(*nodes)
    cluster.environment["LD_PRELOAD"] = str(library_path)
    cluster.start(*nodes)
    del cluster.environment["LD_PRELOAD"]
    require_condition(cluster.wait_for_health(), "not healthy after the restart")
    for node in nodes:
        with open(f"/proc/{cluster.get_node(node)['pid']}/maps") as mappings:
            require_condition("clock.so" in mappings.read(), f"node={node} has its own clock")
    return offset_path
