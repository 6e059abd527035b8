"""Alternates builds of turns.cc. Usage: compare.py THREADS STORAGE ROUNDS WORKLOAD,... PROGRAM[:STORAGE]..."""

import statistics, subprocess, sys

threads, storage, rounds, workloads, *programs = sys.argv[1:]
processes = [
    subprocess.Popen(
        ["./" + name.split(":")[0], threads, (name.split(":") + [storage])[1]],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    for name in programs
]


def run_turn(process, workload):
    print(workload, file=process.stdin, flush=True)
    return float(process.stdout.readline())


for workload in workloads.split(","):
    samples = [[] for _ in processes]
    for round_index in range(int(rounds) + 2):
        order = list(range(len(processes)))
        for index in order if round_index % 2 else reversed(order):
            time = run_turn(processes[index], workload)
            if round_index >= 2:
                samples[index].append(time)
    cells = []
    for name, times in zip(programs, samples):
        low, middle, high = statistics.quantiles(
            [time / base for time, base in zip(times, samples[0])]
        )
        cells.append(
            f"{name} {statistics.median(times) / 1000:.2f} ms x{middle:.3f} ({low:.2f}-{high:.2f})"
        )
    print(f"{workload:10}", " | ".join(cells))
