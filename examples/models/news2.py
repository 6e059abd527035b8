"""NEWS2 with SpO2 scale 1 (Royal College of Physicians, 2017), exact, on synthetic patients."""

from typing import Any

import numpy as np
from harness import draw_patients, run_on_local_cluster

import keylease

# The upper end of each band but the last, and the points of every band.
BANDS = {
    "respiration": ([8, 11, 20, 24], [3, 1, 0, 2, 3]),
    "saturation": ([91, 93, 95], [3, 2, 1, 0]),
    "systolic": ([90, 100, 110, 219], [3, 2, 1, 0, 3]),
    "pulse": ([40, 50, 90, 110, 130], [3, 1, 0, 1, 2, 3]),
    "temperature": ([35, 36, 38, 39], [3, 1, 0, 1, 2]),
}


def compute_score(x: Any) -> Any:
    points = [
        np.select([x[name] <= end for end in ends], values[:-1], values[-1])
        for name, (ends, values) in BANDS.items()
    ]
    return np.round(sum(points) + 2 * x["on_oxygen"] + 3 * x["not_alert"])


x = keylease.Input(
    "x",
    columns=[*BANDS, "on_oxygen", "not_alert"],
    minimum=[4, 70, 50, 20, 32, 0, 0],
    maximum=[60, 100, 260, 220, 42, 1, 1],
    resolution=[1, 1, 1, 1, 0.1, 1, 1],
)
circuit = keylease.Circuit.from_outputs("news2", {"score": compute_score(x)})
records = draw_patients(x)
expected = compute_score(records)

if __name__ == "__main__":
    run_on_local_cluster(circuit, records, expected)
