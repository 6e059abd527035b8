"""Runs the same records on two builds' local clusters alternately, and prints CPU time by role."""
import collections, json, os, shutil, statistics, subprocess, sys, time
import numpy as np, pandas as pd

WORK, OLD, NEW = sys.argv[1:4]
CASES = [a.split(":") for a in sys.argv[4:]]  # name:record_count:jobs_per_round:rounds
BUILDS = {"old": (OLD, "full"), "new": (NEW, "auto")}
random = np.random.default_rng(1)

def draw_weights(count, total):
    weights = random.uniform(-1, 1, count)
    return (weights * total / abs(weights).sum() * 0.9999).round(6).tolist()

def make_dense(rows, columns, total):
    return {"op": "affine", "weights": [draw_weights(columns, total) for _ in range(rows)]}

def make_deep():
    offsets, nodes = random.permutation(255) + 1, []
    for layer in range(5):
        entries = []
        for row in range(256):
            entries.append([row, row, 0.6])
            for offset, weight in zip(offsets[12 * layer:], draw_weights(12, 0.4)):
                entries.append([row, int(row + offset) % 256, weight])
        nodes += [{"op": "affine", "row_count": 256, "entries": entries},
                  {"op": "polynomial", "coefficients": [0, 1.5, 0, -0.5]}]
    return nodes

CIRCUITS = {
    "risk": (60, [make_dense(1, 60, 16), {"op": "sigmoid"}]),
    "matrix": (64, [make_dense(64, 64, 16)]),
    "rolling": (256, [{"op": "rolling_sum", "window": 24}]),
    "deep": (256, make_deep()),
    "tanh_network": (30, [make_dense(10, 30, 3), {"op": "tanh"}, make_dense(1, 10, 5), {"op": "sigmoid"}]),
    "energy": (500, [{"op": "convolve", "kernel": draw_weights(9, 1)}, {"op": "polynomial", "coefficients": [0, 0, 1]}, {"op": "sum"}]),
    "moments": (12, [{"op": "polynomial", "coefficients": [0, 1, 1]}, {"op": "sum_records"}]),
    "poisson": (7, [make_dense(1, 7, 3), {"op": "exp"}]),
}

def run(build, *arguments):
    done = subprocess.run([BUILDS[build][0] + "/keylease", *arguments], capture_output=True, text=True)
    if done.returncode: raise RuntimeError(f"{build} {arguments}: {done.stderr[-500:]}")
    return done.stdout

def read_cpu_seconds(build):
    seconds = collections.Counter()
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            command = open(f"/proc/{pid}/cmdline").read()
            if f"{WORK}/{build}/cluster" not in command: continue
            role = "worker" if "/worker-" in command else "other"
            seconds[role] += time.clock_gettime(~int(pid) << 3 | 2)  # The process's CPU clock.
        except OSError: pass
    return seconds

os.makedirs(WORK)
try:
    key_bytes = {}
    for name in {case[0] for case in CASES}:
        length, nodes = CIRCUITS[name]
        for index, node in enumerate(nodes): node.update(name=f"n{index}", inputs=[f"n{index - 1}" if index else "x"])
        circuit = {"name": name, "inputs": [{"name": "x", "length": length, "min": -1, "max": 1}], "nodes": nodes, "outputs": [nodes[-1]["name"]]}
        if name == "moments": circuit["max_records"] = 100_000
        json.dump(circuit, open(f"{WORK}/{name}.json", "w"))
    for build in BUILDS:
        run(build, "cluster", "up", f"{WORK}/{build}/cluster", "--workers", "2", "--key-budget", "6GB")
    for name, count, job_count, round_count in CASES:
        count, job_count = int(count), int(job_count)
        records = random.integers(-999, 1000, (count, CIRCUITS[name][0]), dtype=np.int16)
        cells = np.array([f"{value / 1000:.3f}" for value in range(-999, 1000)], dtype=object)
        with open(f"{WORK}/x.csv", "w") as file:
            for row in records: file.write(",".join(cells[row + 999]) + "\n")
        results, reports = collections.defaultdict(list), {}
        for round_index in range(int(round_count)):
            for build, (_, parameters) in BUILDS.items():
                home = ["--home", f"{WORK}/{build}/{name}"]
                arguments = ["run", name, "--input", f"x={WORK}/x.csv", "--output", f"{WORK}/y.csv", "--check", "--json", *home]
                if not os.path.exists(home[1]):
                    run(build, "tenant", "create", name.replace("_", "-"), "--cluster", f"{WORK}/{build}/cluster", *home)
                    run(build, "circuit", "register", f"{WORK}/{name}.json", *home)
                    run(build, "keys", "generate", "--parameters", parameters, *home)
                for _ in range(5 if round_index == 0 and job_count > 1 else 0): run(build, *arguments)
                before = read_cpu_seconds(build)
                for _ in range(job_count): reports[build] = json.loads(run(build, *arguments))
                after = read_cpu_seconds(build)
                results[build].append((1000 * (after["worker"] - before["worker"]) / job_count, 1000 * (after.total() - before.total()) / job_count))
        print(name, count, f"load {os.getloadavg()[0]:.0f}", {build: [(round(a, 1), round(b, 1)) for a, b in values] for build, values in results.items()})
        for build in BUILDS: print("   ", build, {key: value for key, value in reports[build].items() if "bytes" in key or "error" in key}, flush=True)
finally:
    for build in BUILDS: subprocess.run([BUILDS[build][0] + "/keylease", "cluster", "down", f"{WORK}/{build}/cluster"], capture_output=True)
    shutil.rmtree(WORK)
