"""The input of a scikit-learn step: its features, and an example of the data that it receives."""

import copy
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from keylease._conversion.builder import Features
from keylease._conversion.comparison import call_model
from keylease._conversion.containers import get_float_type, list_dtypes, select_columns


@dataclass(frozen=True)
class StepInput:
    """A step's arithmetic depends on the container and the dtype of its input.

    Attributes:
        records: Some records, as the preceding steps return them. None stands for dense float64.
    """

    features: Features
    records: Any = None

    def select_columns(self, indexes: Sequence[int]) -> "StepInput":
        records = None if self.records is None else select_columns(self.records, indexes)
        return StepInput([self.features[index] for index in indexes], records)

    def transform_records(self, transformer: Any) -> Any:
        if self.records is None or transformer is None or isinstance(transformer, str):
            return self.records
        if getattr(transformer, "func", True) is None and not transformer.validate:
            # A FunctionTransformer without a function keeps any container.
            return self.records
        # A transformer with copy=False overwrites its input.
        return call_model(transformer.transform, copy.deepcopy(self.records))

    def find_output_type(self, transformer: Any) -> type[np.floating[Any]]:
        """Return the floating-point type in which `transformer` returns `records`."""
        records = self.transform_records(transformer)
        dtypes = [] if records is None else list_dtypes(records)
        return get_float_type(dtypes[0]) if dtypes else np.float64
