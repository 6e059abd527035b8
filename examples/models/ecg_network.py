"""A 1-D convolutional network with max pooling that classifies synthetic ECG beats."""

from pathlib import Path

from harness import draw_beats, run_on_local_cluster
from onnxruntime import InferenceSession

import keylease

path = Path(__file__).with_name("ecg.onnx")
circuit = keylease.convert_onnx(path, "ecg", minimum=-1, maximum=1.5, max_error=0.01)
records, _ = draw_beats(48, seed=1)
(expected,) = InferenceSession(path).run(None, {"beat": records})

if __name__ == "__main__":
    run_on_local_cluster(circuit, records, expected)
