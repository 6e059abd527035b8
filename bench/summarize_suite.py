"""Prints the results of run_suite.py as a Markdown table, or plots them, which needs matplotlib."""

import argparse
import csv
import math
import statistics
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from run_suite import CURRENT_PROGRAM

Row = dict[str, str]
# The runs of one step, by policy or by the name of an older program. The first is `schedule`.
Variants = dict[str, list[Row]]

HEADER = (
    "Scenario",
    "Policy",
    "Runs",
    "Jobs a minute",
    "`schedule` over it",
    "p99, s",
    "Key MB per job",
    "Core-ms per job",
    "Failed or refused",
)


def load_results(paths: list[Path], step_names: list[str]) -> dict[str, Variants]:
    steps: dict[str, Variants] = defaultdict(lambda: defaultdict(list))
    for path in paths:
        for row in csv.DictReader(path.read_text().splitlines()):
            if row["wrong"] != "0":
                raise SystemExit(f"{path} has a run with wrong results: {row}")
            variant = row["policy"] if row["program"] == CURRENT_PROGRAM else row["program"]
            steps[row["step"]][variant].append(row)
    if unknown_names := set(step_names) - steps.keys():
        raise SystemExit(f"no run is of step {min(unknown_names)}; there are {', '.join(steps)}")
    return {name: steps[name] for name in step_names or steps}


def get_values(rows: list[Row], column: str, factor: float = 1) -> list[float]:
    return [factor * float(row[column]) for row in rows]


def is_search(rows: list[Row]) -> bool:
    return rows[0]["max_rate"] != ""


def format_rate(rate: float) -> str:
    return f"{float(f'{rate:.3g}'):,.0f}" if rate > 0 else "none"


def format_number(value: float) -> str:
    if math.isinf(value):
        return "∞"
    return f"{value:.0f}" if value >= 10 else f"{value:.2f}" if value >= 0.1 else f"{value:.2g}"


def format_range(values: list[float], format_value: Callable[[float], str]) -> str:
    """Formats the median, and the range unless its ends look equal."""
    low, high = format_value(min(values)), format_value(max(values))
    return low if low == high else f"{format_value(statistics.median(values))} ({low} to {high})"


def compute_ratios(reference_rows: list[Row], rows: list[Row]) -> list[float]:
    """Divides the highest rates of equal seeds, which ran on one machine."""
    reference_rates = {row["seed"]: float(row["max_rate"]) for row in reference_rows}
    return [
        reference_rates[row["seed"]] / float(row["max_rate"])
        if row["max_rate"] != "0"
        else math.inf
        for row in rows
        if row["seed"] in reference_rates
    ]


def format_cells(variant: str, variants: Variants) -> list[str]:
    rows = variants[variant]
    ratios = []
    reference_rows = next(iter(variants.values()))
    if is_search(rows) and rows is not reference_rows:
        ratios = compute_ratios(reference_rows, rows)
    return [
        f"`{variant}`",
        str(len(rows)),
        format_range(get_values(rows, "max_rate" if is_search(rows) else "rate"), format_rate),
        format_range(ratios, format_number) if ratios else "",
        format_range(get_values(rows, "p99_s"), format_number),
        format_number(statistics.median(get_values(rows, "key_bytes_per_job", 1e-6))),
        f"{statistics.median(get_values(rows, 'core_s_per_job', 1e3)):.1f}",
        f"{sum(int(row['failed']) + int(row['refused']) for row in rows):,}",
    ]


def format_table(steps: dict[str, Variants]) -> str:
    lines = ["| " + " | ".join(HEADER) + " |", "|---" * len(HEADER) + "|"]
    for name, variants in steps.items():
        for index, variant in enumerate(variants):
            cells = [f"`{name}`" if index == 0 else "", *format_cells(variant, variants)]
            lines.append("| " + " | ".join(cells) + " |")
    return "\n".join(lines)


def plot_steps(steps: dict[str, Variants], path: Path) -> None:
    """Plots each step's highest rates, or its p99 at fixed rates: bars of medians, dots of runs."""
    from matplotlib.figure import Figure

    figure = Figure(figsize=(16, 2.3 * math.ceil(len(steps) / 2)), layout="constrained")
    for step_index, (name, variants) in enumerate(steps.items()):
        axes = figure.add_subplot(math.ceil(len(steps) / 2), 2, step_index + 1)
        has_rates = is_search(next(iter(variants.values())))
        for index, rows in enumerate(variants.values()):
            values = get_values(rows, "max_rate" if has_rates else "p99_s")
            median = statistics.median(values)
            color = "tab:blue" if index == 0 else "lightgray"
            axes.barh(index, median if math.isfinite(median) else 0, color=color)
            axes.plot(values, [index] * len(values), "k.")
            label = format_rate(median) if has_rates else format_number(median)
            axes.text(1.01, index, label, transform=axes.get_yaxis_transform(), va="center")
        axes.set_yticks(range(len(variants)), variants)
        axes.invert_yaxis()
        unit = "highest rate, jobs a minute" if has_rates else "p99 in seconds at the table's rates"
        axes.set_title(f"{name}: {unit}")
    figure.savefig(path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", nargs="+", type=Path, metavar="RESULTS.csv")
    parser.add_argument("--steps", nargs="+", default=[], help="default: all steps")
    parser.add_argument("--plot", type=Path, help="write this .png, .svg or .pdf file instead")
    arguments = parser.parse_args()
    steps = load_results(arguments.results, arguments.steps)
    if arguments.plot:
        plot_steps(steps, arguments.plot)
    else:
        print(format_table(steps))


if __name__ == "__main__":
    main()
