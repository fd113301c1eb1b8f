"""`catena snapshot export v@s - | gzip` fails instead of writing a file named `-`."""
import pytest


@pytest.mark.parametrize("file_name", ["image.gz", "-"], ids=["control_gz", "dash"])
def test_export_does_not_succeed_without_the_requested_output(cluster, work_directory, file_name):
    cluster.run_command("volume", "create", "v", "--size", "1M")
    cluster.run_command("snapshot", "create", "v@s")

    result = cluster.run_process("snapshot", "export", "v@s", file_name, cwd=work_directory)
    assert result.returncode != 0 or len(result.stdout) == 2**20, f"stdout={result.stdout!r}"
