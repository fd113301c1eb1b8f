"""A file is durable only if the entries of all new directories above it are flushed."""
import re
import subprocess

from harness import CATENA_BINARY


def test_parents_of_a_new_directory_are_flushed(tmp_path):
    """`catena init` creates its directory in the same way as a node creates its data directory."""
    inventory = tmp_path / "inventory.toml"
    inventory.write_text('capacity = "32M"\n' + "".join(
        f'[[hosts]]\nname = "h{index}"\naddress = "127.0.0.{index}"\nrack = "r{index}"\n'
        "config = true\nservers = 1\n" for index in (1, 2, 3)))
    trace = tmp_path / "trace"
    subprocess.run(["strace", "--decode-fds=path", "--trace=fsync", f"--output={trace}",
                    CATENA_BINARY, "init", inventory, "--dir", tmp_path / "a/b/c"], check=True)

    flushed_paths = set(re.findall(r"fsync\(\d+<(.*)>\) += 0", trace.read_text()))
    assert {str(tmp_path / name) for name in ("", "a", "a/b")} <= flushed_paths
