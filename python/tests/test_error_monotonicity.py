"""A circuit that compiles at one `max_error` compiles at every larger one."""

import numpy as np
import pytest

import keylease

MAX_ERRORS = [1e-7, 1e-3, 0.02, 0.05, 0.3, 100]
# Each takes an operand and the input.
STEPS = [
    lambda a, x: np.exp(a / 4),
    lambda a, x: keylease.sigmoid(a),
    lambda a, x: np.log(a * a + 1),
    lambda a, x: np.sqrt(a**2 + 0.5),
    lambda a, x: 1 - 0.9 ** np.exp(a / 9),
    lambda a, x: np.maximum(a, 0.4),
    lambda a, x: a / (x[2] + 1),
    lambda a, x: a + 0.2 * (x[1] > 10),
    lambda a, x: np.where(x[0] >= 30, a, 0.1),
]


def is_accepted(output, max_error, parameters, record_count):
    circuit = keylease.Circuit.from_outputs("formula", output, max_error=max_error)
    try:
        plan = circuit.compile(parameters, record_count=record_count)
    except keylease.InvalidCircuitError:
        return False
    assert plan.error_bound <= max_error
    return True


@pytest.mark.parametrize("seed", range(12))
def test_acceptance_is_monotonic_in_max_error(seed):
    generator = np.random.default_rng(seed)
    x = keylease.Input("x", 3, minimum=[18, 4, 0], maximum=[60, 16, 4], resolution=[1, 1, 0.5])
    output = x[0] * float(generator.choice([0.005, 0.05]))
    for index in generator.integers(len(STEPS), size=generator.integers(2, 4)):
        output = STEPS[index](output, x)
    parameters = "full" if seed % 2 else "auto"
    record_count = int(generator.choice([0, 1, 100]))
    outcomes = [is_accepted(output, error, parameters, record_count) for error in MAX_ERRORS]
    assert outcomes == sorted(outcomes)
    assert outcomes[-1]
