"""Gives the `Booster` of `xgboost.train` or `lightgbm.train` the interface of an estimator."""

import json
import math
import sys
from collections.abc import Callable
from typing import Any

import numpy as np

from keylease._numbers import Floats
from keylease.errors import InvalidCircuitError


class _BoosterEstimator:
    """Has `predict_proba` if the objective is that of a classifier."""

    def __init__(self, column_count: int, names: list[str] | None, is_classifier: bool) -> None:
        self.n_features_in_ = column_count
        self.feature_names_in_ = names
        if is_classifier:
            self.predict_proba: Callable[[Any], Floats] = self._predict_classes

    def _predict_probabilities(self, records: Any) -> Any:
        raise NotImplementedError

    def _predict_classes(self, records: Any) -> Any:
        probabilities = self._predict_probabilities(records)
        if probabilities.ndim > 1:
            return probabilities
        return np.column_stack([1 - probabilities, probabilities])


class XGBoostBooster(_BoosterEstimator):
    """Like `Booster.predict`, it takes all trees, also after early stopping."""

    missing = math.nan

    def __init__(self, booster: Any) -> None:
        self._booster = booster
        try:
            column_count = booster.num_features()
            self._objective = json.loads(booster.save_config())["learner"]["objective"]["name"]
        except ValueError:
            raise InvalidCircuitError("the Booster is not trained") from None
        is_classifier = self._objective in ("binary:logistic", "multi:softmax", "multi:softprob")
        super().__init__(column_count, booster.feature_names, is_classifier)

    def get_booster(self) -> Any:
        return self._booster

    def predict(self, records: Any, **options: Any) -> Any:
        matrix = sys.modules["xgboost"].DMatrix(records, enable_categorical=True)
        return self._booster.predict(matrix, **options | {"validate_features": False})

    def _predict_probabilities(self, records: Any) -> Any:
        if self._objective != "multi:softmax":
            return self.predict(records)
        scores = self.predict(records, output_margin=True)
        powers = np.exp(scores - scores.max(axis=1, keepdims=True))
        return powers / powers.sum(axis=1, keepdims=True)


class LightGBMBooster(_BoosterEstimator):
    """Like `Booster.predict`, it takes the trees up to the best iteration."""

    def __init__(self, booster: Any) -> None:
        self.booster_ = booster
        objective = booster.dump_model(num_iteration=1).get("objective", "custom").split()[0]
        is_classifier = objective in ("binary", "multiclass")
        super().__init__(booster.num_feature(), booster.feature_name(), is_classifier)

    def get_params(self) -> dict[str, Any]:
        """A `Booster` predicts without the parameters of its training."""
        return {}

    def predict(self, records: Any) -> Any:
        return self.booster_.predict(records)

    def _predict_probabilities(self, records: Any) -> Any:
        return self.predict(records)


def adapt_booster(model: Any) -> Any:
    """Return the estimator of a library's own `Booster`, and any other model unchanged."""
    package = type(model).__module__.partition(".")[0]
    adapters = {"xgboost": XGBoostBooster, "lightgbm": LightGBMBooster}
    is_booster = package in adapters and type(model).__name__ == "Booster"
    return adapters[package](model) if is_booster else model
