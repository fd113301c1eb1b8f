#!/usr/bin/env python3
"""Applies each mistake of mutations.toml to a temporary copy, where the simulator must catch it."""

import argparse
import os
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib

MUTATIONS_PATH = pathlib.Path(__file__).resolve().with_name("mutations.toml")
REPOSITORY = MUTATIONS_PATH.parents[2]

Edits = list[dict[str, str]]


def copy_sources(destination: pathlib.Path) -> None:
    """Copies what the simulator's build needs, and configures that build."""
    shutil.copy(REPOSITORY / "CMakeLists.txt", destination)
    for directory in ("cmake", "src", "sim"):
        shutil.copytree(REPOSITORY / directory, destination / directory)
    command = ["cmake", "-S", ".", "-B", "build", "-G", "Ninja"]
    subprocess.run(command, cwd=destination, check=True, stdout=subprocess.DEVNULL)


def apply_edits(root: pathlib.Path, edits: Edits) -> dict[pathlib.Path, str]:
    """Returns the original content of each edited file."""
    originals: dict[pathlib.Path, str] = {}
    for edit in edits:
        path = root / edit["file"]
        text = path.read_text()
        originals.setdefault(path, text)
        pattern = r"\s+".join(map(re.escape, edit["old"].split()))
        text, match_count = re.subn(pattern, edit["new"], text)
        if match_count != 1:
            sys.exit(f"{edit['file']} has {match_count} matches of {edit['old']!r}, expected 1")
        path.write_text(text)
    return originals


def find_failure(root: pathlib.Path, seed_count: int, job_count: int) -> str | None:
    """Builds and runs the simulator, and returns the first line about a failed seed."""
    build_command = ["ninja", "-C", "build", f"-j{job_count}", "catena_simulator"]
    build = subprocess.run(build_command, cwd=root, capture_output=True, text=True)
    if build.returncode != 0:
        sys.exit(f"the build failed:\n{build.stdout}")
    command = ["build/catena_sim", f"--count={seed_count}", f"--jobs={job_count}"]
    output = subprocess.run([*command, "--max-failures=1"], cwd=root, capture_output=True, text=True)
    failure = re.search(r"^seed \d+ failed.*", output.stdout, re.MULTILINE)
    return failure.group() if failure else None


def main() -> int:
    mutations: dict[str, Edits] = tomllib.loads(MUTATIONS_PATH.read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mistakes to check; default: all")
    parser.add_argument("--count", type=int, default=20000, help="seeds per mistake")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(mutations):
        parser.error(f"unknown mistakes: {', '.join(sorted(unknown_names))}")

    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        root = pathlib.Path(directory)
        copy_sources(root)
        for name in arguments.names or mutations:
            originals = apply_edits(root, mutations[name])
            failure = find_failure(root, arguments.count, arguments.jobs)
            for path, text in originals.items():
                path.write_text(text)
            if failure is None:
                missed_count += 1
                print(f"MISSED {name}", flush=True)
                continue
            print(f"caught {name}: {failure[:160]}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
