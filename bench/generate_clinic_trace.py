"""Writes a seeded trace and its circuits for `keylease bench replay`.

Tenants have Zipf popularity. Each has two private logistic models with the sigmoid on the workers,
and all share some clinical formulas. Jobs have 1 to 30 records, apart from the bulk jobs of
--bulk-period, which have up to 30,000.

Usage: python3 bench/generate_clinic_trace.py DIR [--tenants 16] [--rate 20000] [--bulk-period 0]
       keylease bench replay DIR/trace.csv --circuits DIR --parameters auto --workers 4 \\
           --worker-cores 4 --key-budget 320MB
"""

import argparse
import csv
import json
import math
import random
from pathlib import Path
from typing import Any

Circuit = dict[str, Any]

MODEL_DIRECTORY = Path(__file__).parent / "workload/models"
CONVERTED_FORMULAS = ["framingham", "news2", "ckd_epi"]
PRIVATE_MODEL_COUNT = 2
PRIVATE_MODEL_SHARE = 0.6
ZIPF_EXPONENT = 1.1
MEAN_BURST_SIZE = 4
SINGLE_RECORD_SHARE = 0.6
SMALL_RECORD_COUNTS = [2, 3, 5, 8, 12, 20, 30]
BULK_RECORD_COUNTS = [1000, 5000, 12000, 30000]


def make_circuit(
    name: str, ranges: list[tuple[float, float]], nodes: list[Circuit], max_error: float
) -> Circuit:
    """Chains `nodes`: one without inputs reads its predecessor."""
    previous_name = "x"
    for index, node in enumerate(nodes):
        node.setdefault("inputs", [previous_name])
        previous_name = node.setdefault("name", f"node_{index}")
    minimums, maximums = zip(*ranges, strict=True)
    inputs = [{"name": "x", "length": len(ranges), "min": minimums, "max": maximums}]
    return {
        "name": name,
        "max_error": max_error,
        "inputs": inputs,
        "nodes": nodes,
        "outputs": [previous_name],
    }


def make_affine(weights: list[float], bias: float = 0, **fields: Any) -> Circuit:
    return {"op": "affine", "inputs": ["x"], "weights": [weights], "bias": [bias], **fields}


def make_logistic_model(name: str, generator: random.Random) -> Circuit:
    feature_count = generator.randint(6, 40)
    weights = [generator.gauss(0, 1) for _ in range(feature_count)]
    factor = generator.uniform(6, 14) / math.fsum(map(abs, weights))
    nodes = [make_affine([factor * weight for weight in weights], -1), {"op": "sigmoid"}]
    return make_circuit(name, [(-1, 1)] * feature_count, nodes, 0.001)


def make_formulas() -> list[Circuit]:
    def make_ratio(numerator: list[float], denominator: list[float], exponent: float) -> list[Any]:
        return [
            make_affine(numerator, name="numerator"),
            make_affine(denominator),
            {"op": "power", "exponent": exponent, "name": "factor"},
            {"op": "multiply", "inputs": ["numerator", "factor"]},
        ]

    surface_nodes = [
        make_affine([1, 0], name="weight"),
        make_affine([0, 1 / 36], name="height"),
        {"op": "multiply", "inputs": ["weight", "height"]},
        {"op": "sqrt"},
    ]
    body_ranges: list[tuple[float, float]] = [(30, 200), (1.2, 2.2)]
    return [
        make_circuit("body_mass_index", body_ranges, make_ratio([1, 0], [0, 1], -2), 0.01),
        make_circuit("body_surface_area", body_ranges, surface_nodes, 0.001),
        make_circuit("corrected_qt", [(250, 600), (0.4, 2)], make_ratio([1, 0], [0, 1], -0.5), 0.1),
        make_circuit(
            "anion_gap", [(110, 170), (70, 130), (5, 45)], [make_affine([1, -1, -1])], 0.01
        ),
        make_circuit(
            "ldl_cholesterol", [(80, 400), (15, 120), (30, 400)], [make_affine([1, -1, -0.2])], 0.01
        ),
        *(
            json.loads((MODEL_DIRECTORY / f"{name}.json").read_text())
            for name in CONVERTED_FORMULAS
        ),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--tenants", type=int, default=16)
    parser.add_argument("--rate", type=float, default=20000, help="small jobs a minute")
    parser.add_argument("--duration", type=float, default=40, help="seconds")
    parser.add_argument("--bulk-period", type=float, default=0, help="mean seconds between them")
    parser.add_argument("--formulas-per-tenant", type=int, default=3)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    generator = random.Random(options.seed)

    formulas = make_formulas()
    circuits = list(formulas)
    # By tenant, the names of its private models and of its formulas.
    models: list[tuple[list[str], list[str]]] = []
    for tenant in range(options.tenants):
        names = [f"logistic_{tenant}_{index}" for index in range(PRIVATE_MODEL_COUNT)]
        circuits += [make_logistic_model(name, generator) for name in names]
        used_formulas = generator.sample(formulas, options.formulas_per_tenant)
        models.append((names, [formula["name"] for formula in used_formulas]))
    popularities = [(rank + 1) ** -ZIPF_EXPONENT for rank in range(options.tenants)]

    def draw_circuit() -> tuple[str, str]:
        tenant = generator.choices(range(options.tenants), popularities)[0]
        names = models[tenant][0 if generator.random() < PRIVATE_MODEL_SHARE else 1]
        return f"clinic-{tenant}", generator.choice(names)

    rows = []
    time_s = 0.0
    while (time_s := time_s + generator.expovariate(options.rate / 60 / MEAN_BURST_SIZE)) < (
        options.duration
    ):
        tenant_name, circuit_name = draw_circuit()
        while True:
            is_single = generator.random() < SINGLE_RECORD_SHARE
            record_count = 1 if is_single else generator.choice(SMALL_RECORD_COUNTS)
            rows.append((round(time_s, 4), tenant_name, circuit_name, record_count, "job"))
            if generator.random() < 1 / MEAN_BURST_SIZE:
                break
    if options.bulk_period > 0:
        for _ in range(round(options.duration / options.bulk_period)):
            time_s = round(generator.uniform(0, options.duration), 4)
            rows.append((time_s, *draw_circuit(), generator.choice(BULK_RECORD_COUNTS), "job"))

    options.directory.mkdir(parents=True, exist_ok=True)
    for circuit in circuits:
        (options.directory / f"{circuit['name']}.json").write_text(json.dumps(circuit))
    with (options.directory / "trace.csv").open("w", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["arrival_s", "tenant", "circuit", "record_count", "event"])
        writer.writerows(sorted(rows))


if __name__ == "__main__":
    main()
