"""A command exits with 0 only if it has done its job.

`catena snapshot export v@s - | gzip > backup.gz`, the usual form of `rbd export`, exits with 0. The
backup then holds the line "Exported snapshot v@s to -", and the image is a file named `-` in the
working directory. With `--force` that repeats every night. Other names that suggest something
that an export does not do, such as `.gz`, are refused.

Cause: the export commands take `-` as a path. It should be refused with a message.
"""
import pytest


@pytest.mark.open_bug("dash")
@pytest.mark.parametrize("file_name", ["image.gz", "-"], ids=["control_gz", "dash"])
def test_export_does_not_succeed_without_the_requested_output(cluster, work_directory, file_name):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    cluster.run_command("snapshot", "create", "v@s")

    result = cluster.run_process("snapshot", "export", "v@s", file_name, cwd=work_directory)
    assert result.returncode != 0 or len(result.stdout) == 2**20, f"stdout={result.stdout!r}"
