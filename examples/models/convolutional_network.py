"""A convolutional network that PyTorch exported to ONNX, on held-out images of digits."""

from pathlib import Path

import numpy as np
from harness import run_on_local_cluster
from onnxruntime import InferenceSession
from sklearn.datasets import load_digits

import keylease

path = Path(__file__).with_name("digits.onnx")
circuit = keylease.convert_onnx(path, "digits", minimum=0, maximum=16, max_error=0.01)
records = load_digits().images[-32:, np.newaxis].astype(np.float32)
(expected,) = InferenceSession(path).run(None, {"image": records})

if __name__ == "__main__":
    run_on_local_cluster(circuit, records, expected)
