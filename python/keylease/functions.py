"""Functions of encrypted values, for those that NumPy lacks or for use without it."""

from keylease.values import Value, map_elements


def sigmoid(value: Value) -> Value:
    """Return `1 / (1 + exp(-value))`, element-wise."""
    return map_elements("sigmoid", value)


def tanh(value: Value) -> Value:
    """Return the hyperbolic tangent, element-wise."""
    return map_elements("tanh", value)


def erf(value: Value) -> Value:
    """Return the error function, element-wise."""
    return map_elements("erf", value)


def exp(value: Value) -> Value:
    """Return the exponential, element-wise."""
    return map_elements("exp", value)


def log(value: Value) -> Value:
    """Return the natural logarithm, element-wise."""
    return map_elements("log", value)


def sqrt(value: Value) -> Value:
    """Return the square root, element-wise."""
    return map_elements("sqrt", value)


def relu(value: Value) -> Value:
    """Return `maximum(value, 0)`, element-wise."""
    return map_elements("relu", value)


def softmax(value: Value) -> Value:
    """Return `exp(value) / exp(value).sum()`, over each record's elements."""
    return map_elements("softmax", value)
