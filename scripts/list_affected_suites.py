#!/usr/bin/env python3
"""Prints the C++ suites that are built from a file that differs from a commit, one per line."""

import argparse
import subprocess
from pathlib import Path

from run_clang_tidy import ROOT, read_dependencies


def read_lines(*command: str | Path) -> list[str]:
    return subprocess.check_output(command, cwd=ROOT, text=True).splitlines()


def run_program() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("commit")
    arguments = parser.parse_args()
    build_directory = arguments.build_directory.resolve()
    changed_paths = {
        ROOT / name
        for name in read_lines("git", "diff", "--name-only", arguments.commit)
        + read_lines("git", "ls-files", "--others", "--exclude-standard")
    }
    affected_paths = changed_paths | {
        source
        for source, paths in read_dependencies(build_directory).items()
        if not changed_paths.isdisjoint(paths)
    }
    for program in sorted(build_directory.glob("tests/bin/*_test")):
        target = program.relative_to(build_directory)
        inputs = read_lines("ninja", "-C", build_directory, "-t", "inputs", target)
        if not affected_paths.isdisjoint(build_directory / name for name in inputs):
            print(program.name.removesuffix("_test"))


if __name__ == "__main__":
    run_program()
