"""Shows that the check can fail: each patch breaks one promise in a copy of the tree."""

import os
import shutil
from pathlib import Path

from fault_check.network import run_command
from fault_check.runner import run_profile
from fault_check.single_cluster import Profile

SOURCE_DIRECTORY = Path(__file__).parents[3]
PATCH_DIRECTORY = Path(__file__).parents[1] / "patches"
# Precedes the directed cases that must expose a patch, in its description.
CASES_PREFIX = "Cases: "


def list_case_names(patch: Path) -> list[str]:
    lines = patch.read_text().splitlines()
    return next(line for line in lines if line.startswith(CASES_PREFIX)).split()[1:]


def build_programs(tree: Path) -> Path:
    build_directory = tree / "build"
    run_command("cmake", "-S", tree, "-B", build_directory, "-GNinja", "-DKEYLEASE_BUILD_TESTS=ON")
    job_count = os.environ.get("JOBS") or run_command(tree / "scripts/count_build_jobs.sh").strip()
    run_command("ninja", "-C", build_directory, "-j", job_count, "fault_check_programs")
    return build_directory / "bin"


def find_undetected_patches(output_directory: Path, seed: int, pattern: str) -> list[str]:
    """Returns the patches that match `pattern` and whose promise was not reported as violated."""
    tree = output_directory / "tree"
    shutil.copytree(
        SOURCE_DIRECTORY,
        tree,
        ignore=lambda directory, names: [
            name
            for name in names
            if Path(directory) == SOURCE_DIRECTORY and name.startswith(("build", "dist", "."))
        ],
    )
    undetected_names = []
    for patch in sorted(PATCH_DIRECTORY.glob(f"{pattern}.patch")):
        print(f"== {patch.name}", flush=True)
        promise = patch.name.partition("-")[0].upper()
        patch_command = (
            "patch",
            "--batch",
            "--fuzz=1",
            "--strip=1",
            "--directory",
            tree,
            "--input",
            patch,
        )
        run_command(*patch_command, "--forward")
        profile = Profile(case_names=list_case_names(patch))
        programs = build_programs(tree)
        if promise not in run_profile({seed: profile}, programs, output_directory / patch.stem):
            undetected_names.append(patch.name)
        run_command(*patch_command, "--reverse")
    return undetected_names
