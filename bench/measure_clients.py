"""Measures a hospital's two loads on a local cluster: single patients, and a million at once.

Usage: taskset -c 0-2 PYTHON bench/measure_clients.py [--callers N] [--records N] [--features N]

It also runs on releases without a scorer or `AsyncClient`, so that two can alternate.
"""

import argparse
import asyncio
import contextlib
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pandas as pd

import keylease

DURATION_S = 4


def read_memory_mb(field, process="self"):
    status = Path(f"/proc/{process}/status").read_text()
    return int(re.search(rf"{field}:\s*(\d+)", status)[1]) / 1000


def report_latencies(label, start_time, latencies):
    rate = len(latencies) / (time.perf_counter() - start_time)
    median, p99 = np.percentile(latencies, [50, 99]) * 1000
    print(f"{label:<14} {rate:7.0f} calls/s, median {median:6.1f} ms, p99 {p99:6.1f} ms")


def measure_threads(label, score_record, records):
    latencies = []

    def run_caller(record):
        while (call_time := time.perf_counter()) < start_time + DURATION_S:
            score_record(record)
            latencies.append(time.perf_counter() - call_time)

    start_time = time.perf_counter()
    with ThreadPoolExecutor(len(records)) as pool:
        list(pool.map(run_caller, records))
    report_latencies(label, start_time, latencies)


async def measure_tasks(home, circuit, records):
    latencies = []

    async def run_caller(record):
        while (call_time := time.perf_counter()) < start_time + DURATION_S:
            await scorer.score(record)
            latencies.append(time.perf_counter() - call_time)

    async with keylease.AsyncClient(home) as client:
        scorer = await client.create_scorer(circuit)
        await scorer.score(records[0])
        start_time = time.perf_counter()
        await asyncio.gather(*map(run_caller, records))
        report_latencies("async scorer", start_time, latencies)


def measure_callers(client, circuit, records):
    client.run(circuit, records[0])
    measure_threads("run", partial(client.run, circuit), records)
    if hasattr(client, "create_scorer"):
        measure_threads("scorer", client.create_scorer(circuit).score, records)
        asyncio.run(measure_tasks(client.home, circuit, records))


def measure_function(label, function):
    Path("/proc/self/clear_refs").write_text("5")
    initial_mb, start_time = read_memory_mb("VmRSS"), time.perf_counter()
    function()
    seconds, added_mb = time.perf_counter() - start_time, read_memory_mb("VmHWM") - initial_mb
    print(f"{label:<14} {seconds:7.2f} s, peak {added_mb:5.0f} MB beyond the frame")


def measure_command(client, circuit, path):
    command = [Path(sys.executable).parent / "keylease", "run", circuit.name, "--home", client.home]
    command += ["--input", f"x={path}", "--id-column", "patient", "--output", f"{path}.out"]
    start_time = time.perf_counter()
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    while process.poll() is None:
        time.sleep(0.01)
        # The field disappears when the process exits.
        with contextlib.suppress(TypeError):
            peak_mb = read_memory_mb("VmHWM", process.pid)
    assert process.returncode == 0
    print(f"{'CSV file':<14} {time.perf_counter() - start_time:7.2f} s, peak {peak_mb:5.0f} MB")


def measure_records(client, circuit, frame, path):
    def check_result(values, first_row=0):
        expected = circuit.evaluate(frame.iloc[first_row : first_row + 100])["risk"]
        np.testing.assert_allclose(values[:100], expected, atol=1e-3)

    def run_chunks():
        starts = range(0, len(frame), 50_000)
        chunks = (frame.iloc[start : start + 50_000] for start in starts)
        for start, result in zip(starts, client.run_many(circuit, chunks), strict=True):
            check_result(result.values, start)

    frame.to_csv(path)
    client.run(circuit, frame.iloc[:100_000])
    measure_command(client, circuit, path)
    check_result(pd.read_csv(f"{path}.out", index_col=0, nrows=100).to_numpy())
    measure_function("data frame", lambda: check_result(client.run(circuit, frame).values))
    measure_function("run_many", run_chunks)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--callers", type=int, default=64)
    parser.add_argument("--records", type=int, default=1_000_000)
    parser.add_argument("--features", type=int, default=10)
    parser.add_argument("--parameters", default="auto")
    options = parser.parse_args()
    generator = np.random.default_rng(0)
    columns = [f"feature_{index}" for index in range(options.features)]
    x = keylease.Input("x", columns=columns, minimum=-1, maximum=1)
    risk = keylease.sigmoid(x @ generator.uniform(-0.5, 0.5, options.features))
    circuit = keylease.Circuit.from_outputs("risk", {"risk": risk}, max_error=1e-3)
    with keylease.LocalCluster() as cluster:
        client = cluster.create_tenant("hospital")
        client.register_circuit(circuit)
        client.generate_keys(options.parameters)
        if options.callers:
            measure_callers(
                client, circuit, generator.uniform(-1, 1, (options.callers, len(columns)))
            )
        if options.records:
            values = generator.uniform(-1, 1, (options.records, len(columns))).round(4)
            index = pd.Index([f"MRN-{row:09}" for row in range(options.records)], name="patient")
            frame = pd.DataFrame(values, index, columns)
            measure_records(client, circuit, frame, cluster.directory / "patients.csv")


if __name__ == "__main__":
    main()
