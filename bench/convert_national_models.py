"""Fits and converts the models of the scenario `national`, which the benchmark embeds.

Every model has its library's default settings, and is converted with the converter's defaults. Only
the network has a larger `max_error`, as no plan meets the default.

Usage: build/python-venv/bin/python bench/convert_national_models.py [--output-directory DIR]
"""

import argparse
import json
import runpy
import sys
from pathlib import Path

from lightgbm import LGBMClassifier
from sklearn.datasets import load_breast_cancer
from sklearn.impute import SimpleImputer
from sklearn.linear_model import LogisticRegression
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler
from xgboost import XGBClassifier

import keylease
from measure_models import EXAMPLE_DIRECTORY
from measure_trees import TRAINING_COUNT, generate_table

MODEL_DIRECTORY = Path(__file__).parent / "workload/models"
PUBLISHED_SCORES = ["framingham", "news2", "ckd_epi"]
FEATURE_COUNT = 30
NETWORK_MAX_ERROR = 0.01


def convert_models() -> list[keylease.Circuit]:
    sys.path.append(str(EXAMPLE_DIRECTORY))
    circuits = [
        runpy.run_path(str(EXAMPLE_DIRECTORY / f"{name}.py"))["circuit"]
        for name in PUBLISHED_SCORES
    ]
    records, labels = (array[:TRAINING_COUNT] for array in generate_table(FEATURE_COUNT))
    for name, model in {
        "logistic": make_pipeline(SimpleImputer(), StandardScaler(), LogisticRegression()),
        "xgboost": XGBClassifier(n_jobs=4),
        "lightgbm": LGBMClassifier(n_jobs=4, verbosity=-1),
    }.items():
        circuits.append(keylease.convert_sklearn(model.fit(records, labels), name, samples=records))
    records, labels = load_breast_cancer(return_X_y=True)
    network = make_pipeline(StandardScaler(), MLPClassifier((64,) * 4, random_state=0))
    network.fit(records, labels)
    circuits.append(
        keylease.convert_sklearn(
            network, "relu_network", samples=records, max_error=NETWORK_MAX_ERROR
        )
    )
    return circuits


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=Path, default=MODEL_DIRECTORY)
    directory = parser.parse_args().output_directory
    for circuit in convert_models():
        text = json.dumps(json.loads(circuit.json_text), separators=(",", ":"))
        (directory / f"{circuit.name}.json").write_text(text + "\n")


if __name__ == "__main__":
    main()
