"""Times the Python interface beside the command line, on one local cluster.

Usage: build/python-venv/bin/python bench/measure_python.py [PARAMETERS]
"""

import statistics
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import numpy as np
import pandas as pd

import keylease

FEATURE_COUNT = 30
JOB_COUNT = 100
REPEAT_COUNT = 3


def report_times(label, functions):
    """Run `functions` alternately, and print the median and the worst time of each."""
    times = {name: [] for name in functions}
    for _ in range(REPEAT_COUNT):
        for name, function in functions.items():
            start = time.perf_counter()
            function()
            times[name].append(time.perf_counter() - start)
    for name, seconds in times.items():
        print(
            f"{label:>16} {name:<14} {statistics.median(seconds):8.4f} s, worst {max(seconds):.4f}"
        )


def run_command_line(client, circuit, path):
    program = Path(sys.executable).parent / "keylease"
    arguments = ["--input", f"x={path}", "--output", f"{path}.out", "--home", client.home]
    subprocess.run([program, "run", circuit.name, *arguments], check=True, capture_output=True)


def main():
    generator = np.random.default_rng(0)
    columns = [f"feature_{index}" for index in range(FEATURE_COUNT)]
    x = keylease.Input("x", columns=columns, minimum=-1, maximum=1)
    risk = keylease.sigmoid(x @ generator.uniform(-0.5, 0.5, FEATURE_COUNT))
    circuit = keylease.Circuit.from_outputs("risk", risk)
    with keylease.LocalCluster(allow_insecure_parameters=True) as cluster:
        client = cluster.create_tenant("hospital")
        client.register_circuit(circuit)
        client.generate_keys(sys.argv[1] if len(sys.argv) > 1 else "medium")
        for record_count in (1, 1000, 100_000):
            array = generator.uniform(-1, 1, (record_count, FEATURE_COUNT)).round(4)
            frame = pd.DataFrame(array, columns=columns)
            path = cluster.directory / "records.csv"
            frame.to_csv(path, index=False)
            functions = {
                "array": partial(client.run, circuit, array),
                "data frame": partial(client.run, circuit, frame),
                "command line": partial(run_command_line, client, circuit, path),
                "encrypt only": partial(client.encrypt, circuit, array),
            }
            report_times(f"{record_count} records", functions)
        batches = [array[:10]] * JOB_COUNT
        functions = {
            "run": lambda: [client.run(circuit, batch) for batch in batches],
            "run_many": lambda: list(client.run_many(circuit, batches)),
        }
        report_times(f"{JOB_COUNT} jobs", functions)


if __name__ == "__main__":
    main()
