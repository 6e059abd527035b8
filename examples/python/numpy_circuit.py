"""Writes a circuit with NumPy operators and keeps many jobs in flight."""

import numpy as np

import keylease

heart_rate = keylease.Input("heart_rate", 64, minimum=30, maximum=220)
smoothed = heart_rate.rolling_sum(8) / 8
variance = ((heart_rate[1:] - heart_rate[:-1]) ** 2).mean()
circuit = keylease.Circuit.from_outputs(
    "monitor", {"smoothed": smoothed, "variance": variance}, max_error=0.1
)

generator = np.random.default_rng(0)
wards = [generator.uniform(50, 120, (patient_count, 64)) for patient_count in range(1, 21)]

with keylease.LocalCluster(worker_count=2) as cluster:
    hospital = cluster.create_tenant("hospital")
    hospital.register_circuit(circuit)
    hospital.generate_keys("medium")
    for ward, result in zip(wards, hospital.run_many(circuit, wards), strict=True):
        error = abs(result["variance"][:, 0] - np.mean(np.diff(ward) ** 2, axis=1)).max()
        print(f"{len(ward):2} patients: error {error:.2g}, stated bound {result.error_bound:.2g}")
        assert error <= result.error_bound
