"""Times default XGBoost and LightGBM, from their conversion to checked results on a local cluster.

The servers' time includes the protection against memory errors. For one run of the arithmetic, pass
a circuit from --output-directory to `measure_compiler circuit --parameters auto --file`.

Usage: build/python-venv/bin/python bench/measure_trees.py [--records N ...] [--features N]
"""

import argparse
import time
from pathlib import Path

import numpy as np
from lightgbm import LGBMClassifier
from xgboost import XGBClassifier

import keylease
from measure_models import measure_circuit

TRAINING_COUNT = 20_000
HELD_OUT_COUNT = 8192


def generate_table(feature_count):
    """Return records and labels: 60% laboratory values, 20% counts and 20% flags."""
    generator = np.random.default_rng(7)
    row_count = TRAINING_COUNT + HELD_OUT_COUNT
    normal = generator.normal(size=(row_count, 6)) @ generator.normal(size=(6, feature_count)) / 4
    normal += 0.8 * generator.normal(size=normal.shape)
    logit = normal @ (generator.normal(size=feature_count) * 1.6 / feature_count**0.5) - 2
    for first, second in generator.integers(feature_count, size=(8, 2)):
        logit += 0.35 * normal[:, first] * np.tanh(normal[:, second])
        logit += 0.6 * (np.abs(normal[:, first]) > 1.5)
    labels = generator.random(row_count) < 1 / (1 + np.exp(-logit))
    records = np.exp(1 + normal / 2).round(2)
    records[:, 0::5] = normal[:, 0::5] > 0.5
    records[:, 1::5] = (60 + 15 * normal[:, 1::5]).round().clip(18, 100)
    is_missing = generator.random(normal.shape) < 0.1 + 0.1 * (normal < 0)
    records[is_missing & (np.arange(feature_count) % 5 >= 3)] = np.nan
    return records.astype(np.float32), labels


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, nargs="+", default=[1, 256, 8192])
    parser.add_argument("--features", type=int, default=30)
    parser.add_argument("--trees", type=int, default=100)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--output-directory", type=Path, help="Receives the circuits")
    arguments = parser.parse_args()
    records, labels = generate_table(arguments.features)
    training, held_out = records[:TRAINING_COUNT], records[TRAINING_COUNT:]
    models = {
        "xgboost": XGBClassifier(n_estimators=arguments.trees, n_jobs=4),
        "lightgbm": LGBMClassifier(n_estimators=arguments.trees, n_jobs=4, verbosity=-1),
    }
    for name, model in models.items():
        model.fit(training, labels[:TRAINING_COUNT])
        start = time.perf_counter()
        circuit = keylease.convert_sklearn(model, name, samples=training)
        for record_count in arguments.records:
            circuit.compile(record_count=record_count)
        print(f"{name}: converted and compiled in {time.perf_counter() - start:.2f} s")
        if arguments.output_directory:
            circuit.save(arguments.output_directory / f"{name}.json")
        expected = model.predict_proba(held_out)[:, 1:]
        with keylease.LocalCluster(worker_count=1) as cluster:
            measure_circuit(
                cluster, circuit, held_out, expected, arguments.records, arguments.repeats
            )


if __name__ == "__main__":
    main()
