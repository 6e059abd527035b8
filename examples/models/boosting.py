"""Gradient boosting with its default 100 trees, on held-out records of the breast cancer data."""

from harness import run_on_local_cluster
from sklearn.datasets import load_breast_cancer
from sklearn.ensemble import GradientBoostingClassifier
from sklearn.model_selection import train_test_split

import keylease

patients, diagnoses = load_breast_cancer(return_X_y=True, as_frame=True)
training, records, labels, _ = train_test_split(patients, diagnoses, random_state=0)
model = GradientBoostingClassifier(random_state=0).fit(training, labels)
circuit = keylease.convert_sklearn(model, "boosting", samples=training, max_error=0.01)
expected = model.predict_proba(records)[:, 1]

if __name__ == "__main__":
    run_on_local_cluster(circuit, records, expected)
