"""Compares `Client.run` with a scorer, for callers of one record each, on one local cluster.

Usage: build/python-venv/bin/python bench/measure_scorer.py [CALLER_COUNT]
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np

import keylease

FEATURE_COUNT = 30
DURATION_S = 4
REPEAT_COUNT = 3


def measure_latencies(score_record, end_time, record):
    latencies = []
    while (start := time.perf_counter()) < end_time:
        score_record(record)
        latencies.append(time.perf_counter() - start)
    return latencies


def report_rate(label, score_record, records):
    start = time.perf_counter()
    with ThreadPoolExecutor(len(records)) as pool:
        run_caller = partial(measure_latencies, score_record, start + DURATION_S)
        latencies = np.concatenate(list(pool.map(run_caller, records)))
    rate = len(latencies) / (time.perf_counter() - start)
    median, p99 = np.percentile(latencies, [50, 99]) * 1000
    print(f"{label:<7} {rate:7.0f} calls/s, median {median:6.1f} ms, p99 {p99:6.1f} ms")


def main():
    caller_count = int(sys.argv[1]) if len(sys.argv) > 1 else 64
    generator = np.random.default_rng(0)
    x = keylease.Input("x", FEATURE_COUNT, minimum=-1, maximum=1)
    risk = keylease.sigmoid(x @ generator.uniform(-0.5, 0.5, FEATURE_COUNT))
    circuit = keylease.Circuit.from_outputs("risk", risk)
    records = generator.uniform(-1, 1, (caller_count, FEATURE_COUNT))
    with keylease.LocalCluster() as cluster:
        client = cluster.create_tenant("hospital")
        client.register_circuit(circuit)
        client.generate_keys()
        scorer = client.create_scorer(circuit)
        scorer.score(records[0])
        for _ in range(REPEAT_COUNT):
            report_rate("run", partial(client.run, circuit), records)
            report_rate("scorer", scorer.score, records)


if __name__ == "__main__":
    main()
