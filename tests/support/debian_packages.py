"""Unpacks Debian packages into the build tree. Unlike an installation, that starts no service."""

import fcntl
import re
import shutil
import tempfile
from pathlib import Path

from cluster import REPOSITORY, run_program

DOWNLOAD_TIMEOUT_SECONDS = 900


def unpack_packages(packages: list[str], output_directory: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        run_program("apt-get", "download", *packages, cwd=name, timeout=DOWNLOAD_TIMEOUT_SECONDS)
        for archive in Path(name).glob("*.deb"):
            run_program("dpkg-deb", "--extract", archive, output_directory)


def list_missing_dependencies(packages: list[str]) -> list[str]:
    """Returns what an installation of `packages` would add to this machine."""
    plan = run_program("apt-get", "--simulate", "--no-install-recommends", "install", *packages)
    return re.findall(r"^Inst (\S+)", plan.stdout, re.MULTILINE)


def get_package_root(*packages: str) -> Path:
    """Returns a cached directory with `packages` and those of their dependencies that are not
    installed."""
    root = REPOSITORY / "build" / "packages" / "+".join(packages)
    root.parent.mkdir(parents=True, exist_ok=True)
    with open(f"{root}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not root.exists():
            partial_root = Path(f"{root}.partial")
            shutil.rmtree(partial_root, ignore_errors=True)
            unpack_packages(sorted({*packages, *list_missing_dependencies(list(packages))}),
                            partial_root)
            partial_root.rename(root)
    return root
