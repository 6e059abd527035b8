"""Synthetic patients with missing values, categories, flags and many tied values."""

import numpy as np
import pandas as pd


def make_patients(count, seed):
    """Return the patients, and a noisy severity that depends on every column."""
    generator = np.random.default_rng(seed)
    patients = pd.DataFrame(
        {
            "age": generator.integers(20, 90, count).astype(float),
            "creatinine": generator.lognormal(0, 0.4, count).round(1),
            "glucose": generator.normal(110, 25, count).round(2),
            "smoker": generator.integers(2, size=count).astype(float),
            "ward": generator.choice(["ICU", "east", "west", "day"], count).astype(object),
            "stage": generator.choice([10, 20, 35], count),
        }
    )
    severity = (
        (patients["age"] - 55) / 20
        + np.log(patients["creatinine"])
        + (patients["glucose"] - 110) / 30 * patients["smoker"]
        + patients["ward"].isin(["ICU", "west"])
        - (patients["stage"] == 20)
        + generator.normal(0, 0.5, count)
    )
    return patients, severity.to_numpy()


def remove_values(patients, columns):
    """Return a copy in which a tenth of the values of `columns` are missing."""
    is_missing = np.random.default_rng(0).random(patients.shape) < 0.1
    return patients.mask(is_missing & patients.columns.isin(columns))


NUMERIC_COLUMNS = ["age", "creatinine", "glucose", "smoker"]
TRAINING, SEVERITY = make_patients(300, seed=1)
HELD_OUT, _ = make_patients(400, seed=2)
# By the number of classes, or 0 for a regression.
TARGETS = {0: np.exp(SEVERITY / 3), 2: SEVERITY > 0, 3: np.digitize(SEVERITY, [-0.5, 0.7])}
