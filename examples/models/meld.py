"""MELD (after Kamath et al., 2001), exact, without the cap at 40 or dialysis. Synthetic data."""

from typing import Any

import numpy as np
from harness import draw_patients, run_on_local_cluster

import keylease


def compute_score(x: Any) -> Any:
    creatinine = np.log(np.clip(x["creatinine"], 1, 4))
    bilirubin, inr = (np.log(np.maximum(x[name], 1)) for name in ("bilirubin", "inr"))
    return np.round(9.57 * creatinine + 3.78 * bilirubin + 11.2 * inr + 6.43)


x = keylease.Input(
    "x",
    columns=["creatinine", "bilirubin", "inr"],
    minimum=[0.1, 0.1, 0.5],
    maximum=[15, 50, 10],
    resolution=0.1,
)
circuit = keylease.Circuit.from_outputs("meld", {"score": compute_score(x)})
records = draw_patients(x)
expected = compute_score(records)

if __name__ == "__main__":
    run_on_local_cluster(circuit, records, expected)
