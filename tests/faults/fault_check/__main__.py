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
from fault_check.observer import observe_cluster
from fault_check.report import check_runs
from fault_check.runner import PROFILES, run_profile

SKIPPED_STATUS = 77


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="fault_check", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="inject faults under load and check the history")
    run.add_argument("--profile", choices=PROFILES, default="full")
    run.add_argument("--cases", nargs="*", choices=CASES, help="instead of those of the profile")
    run.add_argument("--part", type=int, help="run only this cluster of the profile, from 0")
    run.add_argument("--half", type=int, choices=(0, 1), help="run only every second case")
    run.add_argument("--sanitized", action="store_true", help="skip the checks of process memory")
    broken = commands.add_parser("break", help="require a violation from each broken build")
    broken.add_argument("--patches", default="*", help="a glob pattern for their names")
    observe = commands.add_parser("observe", help="check a running cluster; injects no fault")
    observe.add_argument("--cluster", type=Path, required=True, help="the cluster directory")
    observe.add_argument("--duration", type=int, default=120, help="seconds of load")
    observe.add_argument("--rate", type=int, default=100, help="jobs per second")
    for command in (run, observe):
        command.add_argument("--programs", type=Path, required=True, help="the bin directory")
    for command in (run, broken, observe):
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
    programs = arguments.programs.resolve()
    if arguments.command == "observe":
        observe_cluster(
            programs,
            arguments.cluster.resolve(),
            output_directory,
            seed=arguments.seed,
            jobs_per_second=arguments.rate,
            duration_s=arguments.duration,
        )
        return not check_runs([output_directory])
    profiles_by_seed = {}
    for index, profile in enumerate(PROFILES[arguments.profile]):
        case_names = profile.case_names if arguments.cases is None else arguments.cases
        if arguments.half is not None:
            case_names = case_names[arguments.half :: 2]
        if arguments.part in (None, index):
            profiles_by_seed[arguments.seed + index] = dataclasses.replace(
                profile, case_names=case_names, is_sanitized=arguments.sanitized
            )
    if not profiles_by_seed:
        sys.exit(f"the profile {arguments.profile} has no part {arguments.part}")
    return not run_profile(profiles_by_seed, programs, output_directory)


def run_program() -> int:
    arguments = parse_arguments()
    if arguments.command == "check":
        return 1 if check_runs(arguments.directories) else 0
    if arguments.command != "observe" and not can_create_namespaces():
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
