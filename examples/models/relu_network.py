"""A regularized ReLU network with two hidden layers, on held-out breast cancer records."""

from harness import run_on_local_cluster
from sklearn.datasets import load_breast_cancer
from sklearn.model_selection import train_test_split
from sklearn.neural_network import MLPClassifier
from sklearn.pipeline import make_pipeline
from sklearn.preprocessing import StandardScaler

import keylease

patients, diagnoses = load_breast_cancer(return_X_y=True, as_frame=True)
patients = patients[["worst radius", "worst texture", "worst smoothness", "worst concavity"]]
training, records, labels, _ = train_test_split(patients, diagnoses, random_state=0)
network = MLPClassifier((8, 4), alpha=1, max_iter=2000, random_state=0)
model = make_pipeline(StandardScaler(), network).fit(training, labels)
# The benchmark of this model includes its sigmoid. The default, link="client", is faster.
circuit = keylease.convert_sklearn(
    model, "relu_network", samples=training, max_error=0.01, link="server"
)
expected = model.predict_proba(records)[:, 1]

if __name__ == "__main__":
    run_on_local_cluster(circuit, records, expected)
