"""Records what a host's cores, link and disk do, and summarizes the hosts of each role.

Usage: python3 bench/measure_host.py record ROLE SECONDS > FILE
       python3 bench/measure_host.py summarize START_UNIX_S END_UNIX_S FILE...

A summary has the median and the highest value among a role's hosts. CPU states and programs are
percentages of a host's cores, and `busiest_thread` is a percentage of one core.
"""

import json
import os
import statistics
import sys
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512


def read_task(directory: Path) -> tuple[str, int]:
    """Return the name and the CPU ticks of a process or thread."""
    head, tail = (directory / "stat").read_text().rsplit(")", 1)
    fields = tail.split()
    return head.split("(", 1)[1], int(fields[11]) + int(fields[12])


def take_sample(role: str) -> dict:
    program_ticks: Counter[str] = Counter()
    thread_ticks = {}
    for process in Path("/proc").glob("[0-9]*"):
        # A process may end while it is sampled.
        with suppress(OSError):
            name, ticks = read_task(process)
            # The kernel's worker threads have names such as kworker/0:1.
            program_ticks[name.split("/")[0]] += ticks
            if name.startswith("keylease"):
                for thread in (process / "task").iterdir():
                    thread_ticks[thread.name] = read_task(thread)[1]
    links = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    links = [link for link in links if link[0] != "lo:"]
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    cpu_ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    return {
        "role": role,
        "unix_s": time.time(),
        "cpu_ticks": dict(zip(CPU_STATES, cpu_ticks, strict=True)),
        "program_ticks": {name: ticks for name, ticks in program_ticks.items() if ticks > 0},
        "thread_ticks": thread_ticks,
        # The busiest device counts, because stacked devices carry the same bytes.
        "received_bytes": max((int(link[1]) for link in links), default=0),
        "sent_bytes": max((int(link[9]) for link in links), default=0),
        "written_bytes": max(int(disk[9]) for disk in disks) * SECTOR_BYTES,
        "disk_busy_ms": max(int(disk[12]) for disk in disks),
    }


def compute_rates(first: dict, last: dict) -> dict[str, float]:
    duration_s = last["unix_s"] - first["unix_s"]
    cpu_ticks, program_ticks, thread_ticks = (
        Counter(last[field]) - Counter(first[field])
        for field in ("cpu_ticks", "program_ticks", "thread_ticks")
    )
    rates = {state: 100 * cpu_ticks[state] / cpu_ticks.total() for state in CPU_STATES}
    for name, ticks in program_ticks.items():
        rates[f"program:{name}"] = 100 * ticks / cpu_ticks.total()
    busiest_ticks = max(thread_ticks.values(), default=0)
    rates["busiest_thread"] = 100 * busiest_ticks / TICKS_PER_SECOND / duration_s
    for name in ("received", "sent", "written"):
        rates[f"{name}_mb_s"] = (last[f"{name}_bytes"] - first[f"{name}_bytes"]) / 1e6 / duration_s
    rates["disk_busy"] = (last["disk_busy_ms"] - first["disk_busy_ms"]) / 10 / duration_s
    return rates


def print_summary(start_unix_s: float, end_unix_s: float, paths: list[Path]) -> None:
    hosts_by_role = defaultdict(list)
    for path in paths:
        samples = [json.loads(line) for line in path.read_text().splitlines()]
        samples = [sample for sample in samples if start_unix_s <= sample["unix_s"] <= end_unix_s]
        if len(samples) < 2:
            sys.exit(f"{path} has {len(samples)} samples in the period, but at least 2 are needed")
        hosts_by_role[samples[0]["role"]].append(compute_rates(samples[0], samples[-1]))
    for role, hosts in sorted(hosts_by_role.items()):
        cells = []
        for name in dict.fromkeys(name for rates in hosts for name in rates):
            values = [rates.get(name, 0) for rates in hosts]
            if max(values) >= 1:
                cells.append(f"{name} {statistics.median(values):.0f} ({max(values):.0f})")
        print(f"{role}, {len(hosts)} hosts: {', '.join(cells)}")


def main() -> None:
    match sys.argv[1:]:
        case ["record", role, seconds]:
            end_s = time.monotonic() + float(seconds)
            while time.monotonic() < end_s:
                print(json.dumps(take_sample(role)), flush=True)
                time.sleep(2)
        case ["summarize", start, end, *paths] if paths:
            print_summary(float(start), float(end), [Path(path) for path in paths])
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
