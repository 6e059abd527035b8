"""Writes the files in circuits/ and data/. Requires scikit-learn."""

import csv
import json
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray
from sklearn.datasets import load_breast_cancer
from sklearn.decomposition import PCA
from sklearn.linear_model import LogisticRegression
from sklearn.model_selection import cross_val_score
from sklearn.preprocessing import StandardScaler

EXAMPLES_DIRECTORY = Path(__file__).parent
RANGE_MARGIN = 1.1
DAY_COUNT = 90
MAX_DAILY_DOSE = 120

Json = dict[str, Any]
Array = NDArray[np.float64]


def round_values(values: Array, digit_count: int = 6) -> list[float]:
    """Rounds to `digit_count` significant digits."""
    return [float(f"{value:.{digit_count}g}") for value in values]


def write_table(name: str, header: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    with (EXAMPLES_DIRECTORY / "data" / f"{name}.csv").open("w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows([header, *rows])


def write_circuit(name: str, circuit_input: Json, nodes: list[Json]) -> None:
    """Writes a circuit whose output is its last node, with one line per node."""
    node_lines = ",\n".join(f"    {json.dumps(node)}" for node in nodes)
    (EXAMPLES_DIRECTORY / "circuits" / f"{name}.json").write_text(
        f'{{\n  "name": "{name}",\n  "max_error": 0.001,\n'
        f'  "inputs": [\n    {json.dumps(circuit_input)}\n  ],\n'
        f'  "nodes": [\n{node_lines}\n  ],\n  "outputs": ["{nodes[-1]["name"]}"]\n}}\n'
    )


def make_affine_node(name: str, weights: Array, bias: Array, scaler: StandardScaler) -> Json:
    """Returns the node for `weights` and `bias` of standardized features, on raw features."""
    raw_weights = weights / scaler.scale_
    return {
        "name": name,
        "op": "affine",
        "inputs": ["x"],
        "weights": [round_values(row) for row in raw_weights],
        "bias": round_values(bias - raw_weights @ scaler.mean_),
    }


def write_breast_cancer_examples() -> None:
    data_set = load_breast_cancer()
    columns = [name.replace(" ", "_") for name in data_set.feature_names]
    write_table(
        "breast_cancer",
        ["sample_id", *columns, "diagnosis"],
        (
            [f"S{index + 1:03}", *features, data_set.target_names[target]]
            for index, (features, target) in enumerate(
                zip(data_set.data, data_set.target, strict=True)
            )
        ),
    )
    circuit_input = {
        "name": "x",
        "length": len(columns),
        "columns": columns,
        "min": round_values(data_set.data.min(axis=0) / RANGE_MARGIN, digit_count=2),
        "max": round_values(data_set.data.max(axis=0) * RANGE_MARGIN, digit_count=2),
    }
    scaler = StandardScaler()
    features = scaler.fit_transform(data_set.data)
    is_malignant = data_set.target_names[data_set.target] == "malignant"

    model = LogisticRegression(C=0.05).fit(features, is_malignant)
    print(f"5-fold accuracy: {cross_val_score(model, features, is_malignant).mean():.3f}")
    logit = make_affine_node("logit", model.coef_, model.intercept_, scaler)
    risk = {"name": "risk", "op": "sigmoid", "inputs": ["logit"]}
    write_circuit("risk_score", circuit_input, [logit, risk])

    components = PCA(n_components=10).fit(features).components_
    projection = make_affine_node("component", components, np.zeros(len(components)), scaler)
    write_circuit("principal_components", circuit_input, [projection])


def write_dose_example() -> None:
    doses = np.random.default_rng(1).uniform(0, MAX_DAILY_DOSE, (40, DAY_COUNT)).round(4)
    columns = [f"day_{day + 1}" for day in range(DAY_COUNT)]
    write_table(
        "daily_doses",
        ["patient_id", *columns],
        ([f"P{index + 1:03}", *row] for index, row in enumerate(doses)),
    )
    write_circuit(
        "weekly_dose",
        {"name": "dose", "length": DAY_COUNT, "columns": columns, "min": 0, "max": MAX_DAILY_DOSE},
        [{"name": "week", "op": "rolling_sum", "inputs": ["dose"], "window": 7}],
    )


if __name__ == "__main__":
    write_breast_cancer_examples()
    write_dose_example()
