"""What the examples in this directory share: synthetic patients, and a checked run."""

from typing import Any

import numpy as np
import pandas as pd

import keylease


def draw_patients(x: keylease.Input, count: int = 200) -> pd.DataFrame:
    """Return synthetic records, uniform over the input's ranges."""
    values = np.random.default_rng(0).uniform(x.minimum, x.maximum, (count, len(x)))
    steps = np.where(x.resolution > 0, x.resolution, 1e-6)
    return pd.DataFrame((np.round(values / steps) * steps).round(6), columns=x.columns)


def draw_beats(count: int, seed: int) -> tuple[Any, Any]:
    """Return synthetic ECG beats of 128 samples in mV, and their classes.

    Class 1 is ventricular, with a wide QRS complex and no P wave. Class 2 has an elevated ST
    segment.
    """
    generator = np.random.default_rng(seed)
    classes = generator.integers(0, 3, count)
    times = np.linspace(0, 1, 128) + generator.normal(0, 0.015, (count, 1))
    is_ventricular, is_elevated = (classes[:, np.newaxis] == index for index in (1, 2))
    waves: list[tuple[Any, float, Any]] = [
        (0.15 * ~is_ventricular, 0.2, 0.035),
        (1.0, 0.38, np.where(is_ventricular, 0.045, 0.018)),
        (0.25 * is_elevated, 0.52, 0.08),
        (np.where(is_ventricular, -0.25, 0.3), 0.7, 0.06),
    ]
    beats = generator.normal(0, 0.08, times.shape)
    for height, center, width in waves:
        beats += height * np.exp(-(((times - center) / width) ** 2))
    return beats.clip(-1, 1.5)[:, np.newaxis].astype(np.float32), classes


def run_on_local_cluster(circuit: keylease.Circuit, records: Any, expected: Any) -> keylease.Result:
    """Run `circuit` on encrypted `records`, and compare its result with the cleartext model's."""
    with keylease.LocalCluster(worker_count=1) as cluster:
        hospital = cluster.create_tenant("hospital")
        hospital.register_circuit(circuit)
        hospital.generate_keys()
        result = hospital.run(circuit, records)
    error = np.abs(result.values - np.reshape(expected, result.values.shape)).max()
    print(f"{circuit.name}: largest error {error:.2g}, stated bound {result.error_bound:.2g}")
    assert error <= result.error_bound
    return result
