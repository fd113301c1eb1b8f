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


def mutate_sources(root: pathlib.Path, edits: Edits) -> dict[pathlib.Path, str]:
    """Returns the new content of each edited file. Exits unless each edit matches once."""
    texts: dict[pathlib.Path, str] = {}
    for edit in edits:
        path = root / edit["file"]
        pattern = r"\s+".join(map(re.escape, edit["old"].split()))
        texts[path], match_count = re.subn(pattern, edit["new"],
                                           texts.get(path) or path.read_text())
        if match_count != 1:
            sys.exit(f"{edit['file']} has {match_count} matches of {edit['old']!r}, expected 1")
    return texts


def write_files(texts: dict[pathlib.Path, str]) -> dict[pathlib.Path, str]:
    """Returns the previous content of each file."""
    originals = {path: path.read_text() for path in texts}
    for path, text in texts.items():
        path.write_text(text)
    return originals


def build_simulator(root: pathlib.Path, job_count: int) -> pathlib.Path:
    """Returns the path of the program."""
    command = ["ninja", "-C", "build", f"-j{job_count}", "catena_simulator"]
    build = subprocess.run(command, cwd=root, capture_output=True, text=True)
    if build.returncode != 0:
        sys.exit(f"the build failed:\n{build.stdout}")
    return root / "build" / "catena_sim"


def find_failure(
    mutant: pathlib.Path, original: pathlib.Path, seed_count: int, job_count: int
) -> str | None:
    """Returns the report of the lowest seed that fails in `mutant` and passes in `original`."""
    command = [str(mutant), f"--count={seed_count}", f"--jobs={job_count}", "--max-failures=1"]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    failures = re.findall(r"^seed (\d+) failed: (.*)", output, re.MULTILINE)
    for seed, message in sorted(failures, key=lambda failure: int(failure[0])):
        if subprocess.run([original, f"--seed={seed}"], capture_output=True).returncode == 0:
            return f"seed {seed}: {message[:140]}"
    return None


def main() -> int:
    mutations: dict[str, Edits] = tomllib.loads(MUTATIONS_PATH.read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mistakes to check; default: all")
    parser.add_argument("--count", type=int, default=20000, help="seeds per mistake")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--match-only", action="store_true",
                        help="build nothing, and check only that the mistakes match the source")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(mutations):
        parser.error(f"unknown mistakes: {', '.join(sorted(unknown_names))}")

    for name in arguments.names or mutations:
        mutate_sources(REPOSITORY, mutations[name])
    if arguments.match_only:
        return 0

    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        root = pathlib.Path(directory)
        copy_sources(root)
        original = build_simulator(root, arguments.jobs).rename(root / "original")
        for name in arguments.names or mutations:
            original_texts = write_files(mutate_sources(root, mutations[name]))
            mutant = build_simulator(root, arguments.jobs)
            failure = find_failure(mutant, original, arguments.count, arguments.jobs)
            write_files(original_texts)
            missed_count += failure is None
            print(f"caught {name}: {failure}" if failure else f"MISSED {name}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
