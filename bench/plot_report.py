"""Plots the JSON output of `keylease bench run` or `keylease bench replay`. Requires matplotlib."""

import argparse
import json
import math
import statistics
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from matplotlib.figure import Figure
from matplotlib.ticker import LogLocator, NullFormatter

Report = dict[str, Any]

NAMED_TENANT_COUNT = 9


def load_reports(paths: list[Path]) -> list[Report]:
    outputs = [json.loads(path.read_text()) for path in paths]
    return [report for output in outputs for report in output.get("runs", [output])]


def plot_latency(reports: list[Report]) -> Figure:
    """Plots p99 against load for each policy: each run or probe, and a line through the medians."""
    limit_s = reports[0]["p99_limit_s"]
    top_s = 10 * limit_s
    latencies_by_policy: dict[str, dict[float, list[float]]] = defaultdict(dict)
    for report in reports:
        for run in report.get("probes", [report]):
            rate = run.get("offered_jobs_per_minute") or run["jobs_per_minute"]
            if not run.get("is_priming"):
                p99_s = min(top_s, run["p99_s"] or math.inf)
                latencies_by_policy[report["policy"]].setdefault(rate, []).append(p99_s)
    figure = Figure(figsize=(8, 4.5), layout="constrained")
    axes = figure.subplots()
    for policy, latencies in latencies_by_policy.items():
        rates = sorted(latencies)
        medians = [statistics.median(latencies[rate]) for rate in rates]
        (line,) = axes.plot(rates, medians, label=policy)
        for rate, values in latencies.items():
            axes.plot([rate] * len(values), values, ".", color=line.get_color())
    axes.axhline(limit_s, color="black", linestyle="--", linewidth=1, label="limit")
    axes.set(
        title=f"{reports[0]['scenario']}: latency against load",
        xlabel="offered jobs a minute",
        ylabel=f"p99 in seconds ({top_s:g}: higher, or stopped early)",
        xscale="log",
        yscale="log",
    )
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_locator(LogLocator(subs=(1, 2, 5)))
        axis.set_major_formatter("{x:,g}")
        axis.set_minor_formatter(NullFormatter())
    axes.grid(alpha=0.3, which="both")
    axes.legend()
    return figure


def find_largest_tenants(reports: list[Report]) -> list[str]:
    totals: Counter[str] = Counter()
    for report in reports:
        for sample in report["time_series"]:
            totals.update(sample["resident_key_bytes_by_tenant"])
    return [tenant for tenant, _ in totals.most_common(NAMED_TENANT_COUNT)]


def plot_residency(reports: list[Report]) -> Figure:
    """Plots resident key bytes by tenant, and key traffic, for each policy's last run."""
    last_reports = {report["policy"]: report for report in reports}
    tenants = find_largest_tenants(list(last_reports.values()))
    figure = Figure(figsize=(9, 2.8 * len(last_reports)), layout="constrained")
    for index, (policy, report) in enumerate(last_reports.items()):
        series = report["time_series"]
        times = [sample["time_s"] for sample in series]
        residencies = [sample["resident_key_bytes_by_tenant"] for sample in series]
        layers = [[sizes.get(tenant, 0) / 1e9 for sizes in residencies] for tenant in tenants]
        layers.append(
            [sum(sizes[name] for name in sizes.keys() - tenants) / 1e9 for sizes in residencies]
        )
        axes = figure.add_subplot(len(last_reports), 1, index + 1)
        axes.stackplot(times, *layers, labels=[*tenants, "others"], alpha=0.8)
        pool_gigabytes = report["key_budget_bytes"] * report["worker_count"] / 1e9
        axes.set(
            title=f"{policy} at {report['jobs_per_minute']:,.0f} jobs a minute",
            xlabel="seconds",
            ylabel=f"resident keys, GB of {pool_gigabytes:.3g}",
        )
        axes.legend(fontsize="x-small", loc="upper left", bbox_to_anchor=(1.1, 1))
        traffic = axes.twinx()
        traffic.plot(times, [sample["fetched_key_bytes"] / 1e6 for sample in series], "k-")
        traffic.set(ylabel="line: MB fetched per sample", ylim=(0, None))
    return figure


def main() -> None:
    plots = {"latency": plot_latency, "residency": plot_residency}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plot", choices=plots)
    parser.add_argument("reports", nargs="+", type=Path, metavar="REPORT.json")
    parser.add_argument("--output", required=True, type=Path, help="a .png, .svg or .pdf file")
    arguments = parser.parse_args()
    plots[arguments.plot](load_reports(arguments.reports)).savefig(arguments.output)


if __name__ == "__main__":
    main()
