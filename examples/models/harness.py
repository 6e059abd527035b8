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
