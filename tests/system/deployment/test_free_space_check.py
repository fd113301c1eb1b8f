"""The check with which `make test` begins."""
from cluster import REPOSITORY, run_program

SCRIPT = REPOSITORY / "scripts/check-free-space.sh"


def test_needs_of_one_file_system_are_added(work_directory):
    run_program("mount", "-t", "tmpfs", "-o", "size=3G", "tmpfs", work_directory)
    try:
        (work_directory / "build").mkdir()
        run_program(SCRIPT, work_directory, 2, work_directory / "build", 1)
        result = run_program(SCRIPT, work_directory, 2, work_directory / "build", 2, check=False)
    finally:
        run_program("umount", work_directory)
    assert result.returncode == 1
    assert f"need 4 GiB on {work_directory}, which has 3 GiB free" in result.stderr
