"""Tighter bounds on the float32 rounding of a ReLU network. See decisions/bounding-model-rounding.md."""

import numpy as np
from sklearn.datasets import load_breast_cancer, load_digits
from sklearn.neural_network import MLPClassifier
from sklearn.preprocessing import StandardScaler

ROUNDOFF = 2.0**-24
TINY = 1e-300


def bound_layer_error(weights, bias, lower, upper):
    """Return each unit's own rounding error, for any order of its sum."""
    ends = np.array([lower[:, None] * weights, upper[:, None] * weights])
    terms = np.maximum(ends.max(0), 0), np.maximum(-ends.min(0), 0)
    sums = [np.sort(np.vstack([side, abs(bias)]), 0)[::-1].cumsum(0)[1:] for side in terms]
    spacings = ROUNDOFF * 2 ** np.floor(np.log2(np.maximum(*sums) + TINY))
    return 2 * ROUNDOFF * (abs(ends).max(0).sum(0) + abs(bias)) + spacings.sum(0)


def bound_ranges(layers, minimum, maximum):
    """Return each layer's range before its ReLU, by substituting linear relaxations backward."""
    ranges = []
    for layer_index, (weights, bias) in enumerate(layers):
        ends = []
        for sign in (-1, 1):
            matrix, offset = sign * weights, sign * bias
            for index in reversed(range(layer_index)):
                lower, upper = ranges[index]
                slopes = np.clip(upper / (upper - lower + TINY), 0, 1)
                positive, negative = np.maximum(matrix, 0), np.minimum(matrix, 0)
                offset = offset + (np.maximum(-lower, 0) * slopes) @ positive
                matrix = positive * slopes[:, None] + negative * (upper > -lower)[:, None]
                offset = offset + layers[index][1] @ matrix
                matrix = layers[index][0] @ matrix
            greatest = maximum @ np.maximum(matrix, 0) + minimum @ np.minimum(matrix, 0)
            ends.append(sign * (offset + greatest))
        ranges.append(ends)
    return ranges


def bound_error(layers, minimum, maximum):
    """Return the first-order bound on the logits: each unit's error times its interval Jacobian."""
    ranges = bound_ranges(layers, minimum, maximum)
    low = high = np.eye(len(layers[-1][1]))
    error = 0
    for index, (weights, bias) in reversed(list(enumerate(layers))):
        lower, upper = np.maximum(ranges[index - 1], 0) if index else (minimum, maximum)
        error = error + bound_layer_error(weights, bias, lower, upper) @ np.maximum(-low, high)
        positive, negative = np.maximum(weights, 0), np.minimum(weights, 0)
        low, high = positive @ low + negative @ high, positive @ high + negative @ low
        is_on, may_be_on = (lower > 0)[:, None], (upper > 0)[:, None]
        low = np.where(is_on, low, may_be_on * np.minimum(low, 0))
        high = np.where(is_on, high, may_be_on * np.maximum(high, 0))
    return error.max()


def main():
    cancer, digits = load_breast_cancer(), load_digits()
    # With the greatest slope of the link.
    for records, labels, slope in (
        (StandardScaler().fit_transform(cancer.data), cancer.target, 0.25),
        (digits.data / 16, digits.target, 0.5),
    ):
        margin = np.ptp(records, axis=0) / 4
        minimum, maximum = records.min(0) - margin, records.max(0) + margin
        corners = np.where(np.random.default_rng(0).random((20, len(margin))) < 0.5, minimum, maximum)
        for sizes in ((100,), (64,) * 2, (64,) * 3, (64,) * 5):
            model = MLPClassifier(sizes, random_state=0, max_iter=100)
            model.fit(records.astype(np.float32), labels)
            layers = [
                (weights.astype(float), bias.astype(float))
                for weights, bias in zip(model.coefs_, model.intercepts_, strict=True)
            ]
            at_corners = max(bound_error(layers, corner, corner) for corner in corners)
            print(sizes, slope * bound_error(layers, minimum, maximum), slope * at_corners)


if __name__ == "__main__":
    main()
