"""Times the models of examples/models on a running local cluster, and checks every result.

Usage: build/python-venv/bin/python bench/measure_models.py [OPTION ...] [EXAMPLE ...]
"""

import argparse
import contextlib
import os
import runpy
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import keylease

EXAMPLE_DIRECTORY = Path(__file__).parents[1] / "examples/models"
DEFAULT_EXAMPLES = ["framingham", "ascvd", "ckd_epi", "meld", "news2", "forest", "boosting"]


def list_node_directories(cluster):
    """Return the /proc directory of each process whose arguments name the cluster's directory."""
    directories = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if bytes(cluster.directory) in path.read_bytes():
                directories.append(path.parent)
    return directories


def read_cpu_seconds(directories):
    rows = (
        (directory / "stat").read_text().rpartition(")")[2].split() for directory in directories
    )
    return sum(int(fields[11]) + int(fields[12]) for fields in rows) / os.sysconf("SC_CLK_TCK")


def measure_job(client, nodes, circuit, records, expected):
    """Return the wall time, and the CPU times of the servers and of the client."""
    clocks = (time.perf_counter, lambda: read_cpu_seconds(nodes), time.process_time)
    start = np.array([clock() for clock in clocks])
    result = client.run(circuit, records)
    durations = np.array([clock() for clock in clocks]) - start
    assert np.abs(result.values - expected).max() <= result.error_bound
    client.delete_jobs([result.job_id])
    return durations


def run_worker_command(cluster, command):
    program = Path(sys.executable).with_name("keylease")
    arguments = [program, "cluster", command, cluster.directory, "worker-0"]
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


def measure_queued_jobs(cluster, client, circuit, samples, outputs, job_count):
    """Return the CPU times per job of the workers and of all servers, for jobs of one record."""
    nodes = list_node_directories(cluster)
    workers = [node for node in nodes if b"\0worker\0" in (node / "cmdline").read_bytes()]
    rows = np.arange(job_count)[:, None] % len(samples)
    batches = [client.encrypt(circuit, samples[row]) for row in rows]
    run_worker_command(cluster, "drain")
    start = np.array([read_cpu_seconds(workers), read_cpu_seconds(nodes)])
    jobs = [client.submit_batch(batch) for batch in batches]
    run_worker_command(cluster, "undrain")
    results = [job.get_result() for job in jobs]
    durations = np.array([read_cpu_seconds(workers), read_cpu_seconds(nodes)]) - start
    for result, row in zip(results, rows, strict=True):
        assert np.abs(result.values - outputs[row]).max() <= result.error_bound
    client.delete_jobs([job.job_id for job in jobs])
    return durations / job_count


def measure_example(cluster, name, record_counts, repeat_count, queued_count):
    example = runpy.run_path(str(EXAMPLE_DIRECTORY / f"{name}.py"))
    circuit, samples = example["circuit"], np.asarray(example["records"])
    outputs = np.reshape(np.asarray(example["expected"]), (len(samples), -1))
    client = measure_circuit(cluster, circuit, samples, outputs, record_counts, repeat_count)
    if queued_count == 0:
        return
    # The first rounds build the linear check of the merged plan.
    rounds = [
        measure_queued_jobs(cluster, client, circuit, samples, outputs, queued_count)
        for _ in range(2 + repeat_count)
    ]
    worker_ms, server_ms = 1000 * np.median(rounds[2:], axis=0)
    print(
        f"  {queued_count:>6} queued jobs: workers {worker_ms:.0f} core-ms each "
        f"(first round {1000 * rounds[0][0]:.0f}), servers {server_ms:.0f}",
        flush=True,
    )


def measure_circuit(cluster, circuit, samples, outputs, record_counts, repeat_count):
    name = circuit.name
    nodes = list_node_directories(cluster)
    client = cluster.create_tenant(name)
    client.register_circuit(circuit)
    start = time.perf_counter()
    key_bytes = client.generate_keys().uploaded_byte_count
    print(f"{name}: {key_bytes / 1e6:.0f} MB of keys in {time.perf_counter() - start:.1f} s")
    for record_count in record_counts:
        rows = np.arange(record_count) % len(samples)
        # The first job compiles the plan and loads its keys.
        first, *others = (
            measure_job(client, nodes, circuit, samples[rows], outputs[rows])
            for _ in range(1 + repeat_count)
        )
        wall_s, server_s, client_s = np.median(others, axis=0)
        print(
            f"  {record_count:>6} records: first {first[0]:.2f} s, then {wall_s:.2f} s; servers "
            f"{server_s:.2f} core-s (worst {np.max(others, axis=0)[1]:.2f}), client {client_s:.2f} "
            f"core-s; {record_count / server_s:.1f} records per core-second of the servers",
            flush=True,
        )
    return client


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("examples", nargs="*", default=DEFAULT_EXAMPLES)
    parser.add_argument("--records", type=int, nargs="+", default=[1, 10_000])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--queued",
        type=int,
        default=0,
        metavar="N",
        help="also queue N jobs of one record for one worker",
    )
    arguments = parser.parse_args()
    sys.path.append(str(EXAMPLE_DIRECTORY))
    for name in arguments.examples:
        with keylease.LocalCluster(worker_count=1 if arguments.queued else 2) as cluster:
            measure_example(cluster, name, arguments.records, arguments.repeats, arguments.queued)


if __name__ == "__main__":
    main()
