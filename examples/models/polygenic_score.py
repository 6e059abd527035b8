"""A polygenic score of 1,000,000 variants, with synthetic effects and genotypes."""

import numpy as np
from harness import run_on_local_cluster

import keylease

generator = np.random.default_rng(0)
effects = generator.normal(0, 0.001, 1_000_000).round(7)
dosages = keylease.Input("dosages", len(effects), minimum=0, maximum=2)
circuit = keylease.Circuit.from_outputs("polygenic_score", {"score": dosages @ effects})
records = generator.binomial(2, 0.3, (2, len(effects)))
expected = records @ effects

if __name__ == "__main__":
    run_on_local_cluster(circuit, records, expected)
