"""The size of a synthetic cohort, its number of hypertensive patients, and means and variances."""

from harness import draw_patients, run_on_local_cluster

import keylease

x = keylease.Input(
    "x", columns=["age", "systolic"], minimum=[18, 80], maximum=[100, 220], resolution=1
)
outputs = {
    "count": x.count_records(),
    "hypertensive": (x["systolic"] >= 140).sum_records(),
    "mean": x.mean_records(),
    "variance": x.var_records(),
}
circuit = keylease.Circuit.from_outputs("cohort", outputs, max_error=0.1, max_records=10_000)
records = draw_patients(x, 1234)
expected = [len(records), sum(records["systolic"] >= 140), *records.mean(), *records.var(ddof=0)]

if __name__ == "__main__":
    run_on_local_cluster(circuit, records, expected)
