#!/usr/bin/env python3
"""Runs clang-tidy on the sources of a finished build, except those that have passed unchanged.

A result is cached under the digest of the command and of every file that the compiler read, so all
checkouts on a machine share the results.
"""

import argparse
import functools
import hashlib
import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

CLANG_TIDY = "clang-tidy-22"
ROOT = Path(__file__).resolve().parents[1]
CACHE_DIRECTORY = (
    Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "keylease/clang-tidy"
)


@functools.cache
def hash_file(path: Path) -> bytes:
    return hashlib.sha256(path.read_bytes()).digest()


def read_dependencies(build_directory: Path) -> dict[Path, list[Path]]:
    """Return the files that each source includes, for the objects that are up to date."""
    output = subprocess.check_output(["ninja", "-C", build_directory, "-t", "deps"], text=True)
    dependencies = {}
    for block in output.split("\n\n"):
        title, *lines = block.splitlines() or [""]
        if title.endswith("(VALID)"):
            paths = [Path(os.path.normpath(build_directory / line.strip())) for line in lines]
            sources = [path for path in paths if path.suffix == ".cc"]
            if sources:
                dependencies[sources[0]] = [path for path in paths if path.suffix != ".pch"]
    return dependencies


def write_commands(build_directory: Path, output_directory: Path) -> dict[Path, str]:
    """Copy the compilation database without the precompiled header, which is of another Clang."""
    entries = json.loads((build_directory / "compile_commands.json").read_text())
    for entry in entries:
        entry["command"] = re.sub(r' -include-pch ("[^"]*"|\S+)', "", entry["command"])
    output_directory.mkdir(exist_ok=True)
    (output_directory / "compile_commands.json").write_text(json.dumps(entries))
    return {Path(entry["file"]): entry["command"] for entry in entries}


def run_program() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path)
    parser.add_argument("sources", type=Path, nargs="+")
    arguments = parser.parse_args()
    build_directory = arguments.build_directory.resolve()
    database_directory = build_directory / "clang-tidy"
    commands = write_commands(build_directory, database_directory)
    dependencies = read_dependencies(build_directory)
    version = subprocess.check_output([CLANG_TIDY, "--version"])
    CACHE_DIRECTORY.mkdir(parents=True, exist_ok=True)

    def find_cache_entry(source: Path) -> Path | None:
        if source not in dependencies or not all(map(Path.exists, dependencies[source])):
            return None
        digest = hashlib.sha256(version + commands[source].replace(str(ROOT), "").encode())
        for path in [ROOT / ".clang-tidy", *dependencies[source]]:
            digest.update(hash_file(path))
        return CACHE_DIRECTORY / digest.hexdigest()

    def check_source(source: Path) -> bool:
        entry = entries[source]
        process = subprocess.run(
            [
                *(ROOT / "scripts/run_in_job_slot.sh", CLANG_TIDY, "-p", database_directory),
                *("--quiet", "--extra-arg=-fno-caret-diagnostics", source),
            ],
            capture_output=True,
            text=True,
            check=False,
        )
        if process.returncode != 0:
            print(process.stdout + process.stderr, end="", flush=True)
        elif entry:
            entry.touch()
        return process.returncode == 0

    entries = {path.resolve(): find_cache_entry(path.resolve()) for path in arguments.sources}
    sources = [source for source, entry in entries.items() if not (entry and entry.exists())]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        failure_count = list(executor.map(check_source, sources)).count(False)
    print(f"clang-tidy checked {len(sources)} of {len(entries)} sources; {failure_count} failed")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(run_program())
