"""Runs the steps of a suite file for each seed in turn, and appends one CSV row for each run.

docs/benchmark.md describes the suite files. The output directory also gets every JSON report.
"""

import argparse
import csv
import json
import statistics
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Report = dict[str, Any]

CURRENT_PROGRAM = "current"


@dataclass(frozen=True)
class Step:
    """One scenario under several policies. Exactly one of `rates` and `rate_source` is set."""

    name: str
    arguments: str
    program: str = CURRENT_PROGRAM
    find_max_rate: bool = False
    # By policy: the offered rates, or the rate at which the first seed's search starts.
    rates: dict[str, list[float]] = field(default_factory=dict)
    # The name of an earlier search. Each of `policies` runs at `rate_fraction` of the rate that
    # this search found for it.
    rate_source: str = ""
    rate_fraction: float = 1
    policies: list[str] = field(default_factory=list)


def round_value(value: float | None) -> str:
    """Formats four significant digits. A report has None for an infinite latency."""
    return "inf" if value is None else f"{float(f'{value:.4g}'):g}"


def make_row(step: Step, seed: int, report: Report) -> dict[str, object]:
    probes = [p for p in report.get("probes", []) if p["duration_s"] == report["duration_s"]]
    rate = report["offered_jobs_per_minute"]
    higher_rates = [probe["offered_jobs_per_minute"] for probe in probes]
    busy_samples = [sample for sample in report["time_series"] if sample["job_count"] > 0]
    p99_values = [sample["p99_s"] or float("inf") for sample in busy_samples]
    cpu_seconds = report["core_seconds_per_job_by_role"]
    return {
        "step": step.name,
        "program": step.program,
        "policy": report["policy"],
        "seed": seed,
        "rate": round(rate),
        "max_rate": round(report["max_rate"]) if step.find_max_rate else "",
        "next_probed_rate": min((round(r) for r in higher_rates if r > rate), default=""),
        "p99_s": round_value(report["p99_s"]),
        "usual_p99_s": round_value(statistics.median(p99_values)),
        "key_bytes_per_job": round(report["key_bytes_per_job"]),
        "core_s_per_job": round_value(report["core_seconds_per_job"]),
        "worker_core_s_per_job": round_value(cpu_seconds["worker"]),
        "driver_core_s_per_job": round_value(cpu_seconds["driver"]),
        **{name: report[f"{name}_count"] for name in ("verified", "wrong", "failed", "refused")},
        "in_flight": sum(event["in_flight_job_count"] for event in report["events"]),
        "event_p99_s": " ".join(round_value(event["p99_after_s"]) for event in report["events"]),
    }


def append_row(path: Path, row: dict[str, object]) -> None:
    is_new = not path.exists()
    with path.open("a", newline="") as file:
        writer = csv.DictWriter(file, row.keys(), lineterminator="\n")
        if is_new:
            writer.writeheader()
        writer.writerow(row)


@dataclass
class SuiteRunner:
    programs: dict[str, str]
    output_directory: Path
    # The report of the latest search, by step name, program and policy.
    search_reports: dict[tuple[str, str, str], Report] = field(default_factory=dict)
    failure_count: int = 0

    def run_seed(self, steps: list[Step], seed: int) -> None:
        # Runs share their program's cluster directory, so that keys are uploaded once per seed.
        with tempfile.TemporaryDirectory(prefix="keylease-suite-") as directory:
            for step in steps:
                for policy in step.policies or step.rates:
                    for report in self.run_policy(step, policy, seed, Path(directory)):
                        self.record_report(step, seed, report)

    def choose_rates(self, step: Step, policy: str) -> list[float]:
        if step.rate_source:
            report = self.search_reports.get((step.rate_source, step.program, policy))
            return [step.rate_fraction * report["offered_jobs_per_minute"]] if report else []
        report = self.search_reports.get((step.name, step.program, policy))
        # A search without a passing rate ends at its lowest, and the next would only descend.
        return [report["max_rate"]] if report and report["max_rate"] > 0 else step.rates[policy]

    def run_policy(self, step: Step, policy: str, seed: int, directory: Path) -> list[Report]:
        rates = self.choose_rates(step, policy)
        if not rates:
            print(f"{step.name}: {step.rate_source} found no rate for {policy}", file=sys.stderr)
            self.failure_count += 1
            return []
        command = [
            *(self.programs[step.program], "bench", "run", "--json", *step.arguments.split()),
            *("--policy", policy, "--seed", str(seed), "--rate", ",".join(map(str, rates))),
            *("--work-directory", str(directory / step.program)),
            *(["--find-max-rate"] if step.find_max_rate else []),
        ]
        print(" ".join(command), file=sys.stderr, flush=True)
        process = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
        path = self.output_directory / f"{step.name}-{step.program}-{policy}-{seed}.json"
        path.write_text(process.stdout)
        output = json.loads(process.stdout or "{}")
        if process.returncode != 0:
            print(f"exit status {process.returncode}: {output.get('error')}", file=sys.stderr)
            self.failure_count += 1
        return [report for report in output.get("runs", [output]) if "policy" in report]

    def record_report(self, step: Step, seed: int, report: Report) -> None:
        if step.find_max_rate:
            self.search_reports[step.name, step.program, report["policy"]] = report
        append_row(self.output_directory / "results.csv", make_row(step, seed, report))


def load_steps(path: Path, group_names: list[str]) -> list[Step]:
    groups = json.loads(path.read_text())["groups"]
    if unknown_names := set(group_names) - groups.keys():
        sys.exit(f"{path} has no group {min(unknown_names)}; its groups are {', '.join(groups)}")
    return [Step(**step) for name in group_names or groups for step in groups[name]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("suite", type=Path, metavar="SUITE.json")
    parser.add_argument("--group", action="append", default=[], help="default: all groups")
    parser.add_argument("--seeds", required=True, type=int, nargs="+")
    parser.add_argument(
        "--program",
        action="append",
        required=True,
        metavar="NAME=PATH",
        help="a keylease program; the steps of programs that are not given are skipped",
    )
    parser.add_argument("--output-directory", required=True, type=Path)
    arguments = parser.parse_args()
    programs = {name: path for name, _, path in (text.partition("=") for text in arguments.program)}
    steps = [
        step for step in load_steps(arguments.suite, arguments.group) if step.program in programs
    ]
    if not steps:
        parser.error(f"no step uses these programs; pass --program {CURRENT_PROGRAM}=PATH")
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    runner = SuiteRunner(programs, arguments.output_directory)
    for seed in arguments.seeds:
        runner.run_seed(steps, seed)
    if runner.failure_count > 0:
        sys.exit(f"{runner.failure_count} runs failed or were skipped")


if __name__ == "__main__":
    main()
