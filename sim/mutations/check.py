#!/usr/bin/env python3
"""Applies each listed mistake to a temporary copy, where the simulator or a test must catch it."""

import argparse
import os
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from collections.abc import Callable
from typing import NamedTuple

DIRECTORY = pathlib.Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[1]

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


def build_target(root: pathlib.Path, target: str, job_count: int) -> None:
    command = ["ninja", "-C", "build", f"-j{job_count}", target]
    build = subprocess.run(command, cwd=root, capture_output=True, text=True)
    if build.returncode != 0:
        sys.exit(f"the build failed:\n{build.stdout}")


def find_simulator_failure(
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


def find_store_failure(
    mutant: pathlib.Path, original: pathlib.Path, seed_count: int, _job_count: int
) -> str | None:
    """Returns the first failure of the layers' crash model in `mutant`, if `original` has none."""
    def run_seeds(program: pathlib.Path, count: int) -> subprocess.CompletedProcess[str]:
        command = [str(program), "--gtest_filter=LayerCrashTest.*", "--gtest_fail_fast"]
        return subprocess.run(command, env=os.environ | {"CATENA_SEED_COUNT": str(count)},
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    for count in sorted({min(seed_count, limit) for limit in (4, 40, 400)} | {seed_count}):
        if (result := run_seeds(mutant, count)).returncode != 0:
            if run_seeds(original, count).returncode != 0:
                sys.exit(f"the unchanged source fails one of the first {count} seeds")
            report = re.sub(r"(?s).*\[ +OK \].*?\n", "", result.stdout).split("[ RUN      ]")[1]
            return f"within {count} seeds: {' '.join(report.split())[:200]}"
    return None


def find_scripted_failure(
    mutant: pathlib.Path, original: pathlib.Path, _seed_count: int, _job_count: int
) -> str | None:
    """Returns the first scripted test that fails in `mutant`, if it passes in `original`."""
    result = subprocess.run([mutant, "--gtest_fail_fast"], capture_output=True, text=True)
    if result.returncode == 0:
        return None
    test_name: str = re.findall(r"^\[ RUN +\] (\S+)", result.stdout, re.MULTILINE)[-1]
    failures = re.findall(r"^\[ +FAILED +\] ([^\s,]+)", result.stdout, re.MULTILINE)
    test_name = failures[0] if failures else test_name  # A failed check aborts the program.
    if subprocess.run([original, f"--gtest_filter={test_name}"], capture_output=True).returncode:
        sys.exit(f"the unchanged source fails {test_name}")
    return test_name


class Suite(NamedTuple):
    file_name: str
    target: str
    program_name: str
    default_seed_count: int
    find_failure: Callable[[pathlib.Path, pathlib.Path, int, int], str | None]


SUITES = {
    "simulator": Suite("mutations.toml", "catena_simulator", "catena_sim", 20000,
                       find_simulator_failure),
    "scripted": Suite("scripted_mutations.toml", "sim_cluster_test", "sim_cluster_test", 0,
                      find_scripted_failure),
    "storage": Suite("storage_mutations.toml", "storage_test", "storage_test", 0,
                     find_scripted_failure),
    "store": Suite("store_mutations.toml", "store_test", "store_test", 1000, find_store_failure),
}


def load_mutations(suite: Suite) -> dict[str, Edits]:
    return tomllib.loads((DIRECTORY / suite.file_name).read_text())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="mistakes to check; default: all of the suite")
    parser.add_argument("--suite", choices=SUITES, default="simulator")
    parser.add_argument("--count", type=int, help="seeds per mistake")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--match-only", action="store_true",
                        help="build nothing, and check only that all suites match the source")
    arguments = parser.parse_args()
    suite = SUITES[arguments.suite]
    mutations = load_mutations(suite)
    if unknown_names := set(arguments.names) - set(mutations):
        parser.error(f"unknown mistakes: {', '.join(sorted(unknown_names))}")

    for checked_suite in SUITES.values() if arguments.match_only else [suite]:
        for edits in load_mutations(checked_suite).values():
            mutate_sources(REPOSITORY, edits)
    if arguments.match_only:
        return 0

    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        root = pathlib.Path(directory)
        copy_sources(root)
        build_target(root, suite.target, arguments.jobs)
        program = root / "build" / suite.program_name
        original = program.rename(root / "original")
        for name in arguments.names or mutations:
            original_texts = write_files(mutate_sources(root, mutations[name]))
            build_target(root, suite.target, arguments.jobs)
            failure = suite.find_failure(
                program, original, arguments.count or suite.default_seed_count, arguments.jobs)
            write_files(original_texts)
            missed_count += failure is None
            print(f"caught {name}: {failure}" if failure else f"MISSED {name}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
