"""Scores encrypted patient records with a fitted scikit-learn model.

The data is the Breast Cancer Wisconsin (Diagnostic) set by W. Wolberg, O. Mangasarian, N. Street
and W. Street (UCI Machine Learning Repository, CC BY 4.0), as scikit-learn ships it.
"""

from sklearn.datasets import load_breast_cancer
from sklearn.linear_model import LogisticRegression
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

import keylease

patients, diagnoses = load_breast_cancer(return_X_y=True, as_frame=True)
model = make_pipeline(StandardScaler(), LogisticRegression(C=0.1)).fit(patients, diagnoses)
circuit = keylease.convert_sklearn(model, "diagnosis", samples=patients, margin=0.1)

with keylease.LocalCluster(worker_count=2) as cluster:
    hospital = cluster.create_tenant("hospital")
    hospital.register_circuit(circuit)
    hospital.generate_keys()
    result = hospital.run(circuit, patients)

print(result.to_frame().head())
error = abs(result["probability"][:, 0] - model.predict_proba(patients)[:, 1]).max()
print(f"largest error {error:.2g}, stated bound {result.error_bound:.2g}")
assert error <= result.error_bound
