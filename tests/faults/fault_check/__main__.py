"""The fault check's command line. Exits with 1 for a violation, and 77 if it cannot run."""

import argparse
import dataclasses
import shutil
import sys
import tempfile
from pathlib import Path

from fault_check.broken_builds import find_undetected_patches
from fault_check.cases import CASES
from fault_check.network import can_create_namespaces
from fault_check.report import check_runs
from fault_check.runner import PROFILES, run_profile

SKIPPED_STATUS = 77


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="fault_check", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="inject faults under load and check the history")
    run.add_argument("--profile", choices=PROFILES, default="full")
    run.add_argument("--programs", type=Path, required=True, help="the build's bin directory")
    run.add_argument("--cases", nargs="*", choices=CASES, help="instead of those of the profile")
    run.add_argument("--half", type=int, choices=(0, 1), help="run only every second case")
    run.add_argument("--sanitized", action="store_true", help="skip the checks of process memory")
    broken = commands.add_parser("break", help="require a violation from each broken build")
    broken.add_argument("--patches", default="*", help="a glob pattern for their names")
    for command in (run, broken):
        command.add_argument("--seed", type=int, default=1)
        command.add_argument("--output", type=Path, help="keeps histories and logs after a success")
    check = commands.add_parser("check", help="check the histories of earlier runs")
    check.add_argument("directories", type=Path, nargs="+")
    return parser.parse_args()


def run_clusters(arguments: argparse.Namespace, output_directory: Path) -> bool:
    """Returns whether the command succeeded."""
    if arguments.command == "break":
        undetected_names = find_undetected_patches(
            output_directory, arguments.seed, arguments.patches
        )
        print(f"undetected patches: {', '.join(undetected_names) or 'none'}")
        return not undetected_names
    profile = dataclasses.replace(PROFILES[arguments.profile], is_sanitized=arguments.sanitized)
    if arguments.cases is not None:
        profile = dataclasses.replace(
            profile, case_names=arguments.cases, divided_case_names=[], final_case_names=[]
        )
    if arguments.half is not None:
        profile = dataclasses.replace(profile, case_names=profile.case_names[arguments.half :: 2])
    return not run_profile(profile, arguments.programs.resolve(), output_directory, arguments.seed)


def run_program() -> int:
    arguments = parse_arguments()
    if arguments.command == "check":
        return 1 if check_runs(arguments.directories) else 0
    if not can_create_namespaces():
        print("the fault check needs user and network namespaces, iproute2 and nftables")
        return SKIPPED_STATUS
    output_directory = Path(arguments.output or tempfile.mkdtemp(prefix="keylease-faults-"))
    if not run_clusters(arguments, output_directory.resolve()):
        print(f"the histories and logs are in {output_directory}")
        return 1
    if not arguments.output:
        shutil.rmtree(output_directory)
    return 0


sys.exit(run_program())
