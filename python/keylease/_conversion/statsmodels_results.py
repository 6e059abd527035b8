"""The fitted regressions of statsmodels, behind the interface of a scikit-learn estimator."""

import re
from collections.abc import Callable
from typing import Any

import numpy as np

from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.patsy_formulas import convert_design, list_variables
from keylease.errors import InvalidCircuitError
from keylease.functions import exp, sigmoid, softmax
from keylease.values import Value

# By the class of a link, its inverse.
_INVERSE_LINKS: dict[str, Callable[[Value], Value] | None] = {
    "CLogLog": lambda scores: 1 - exp(-exp(scores)),
    "Identity": None,
    "Log": exp,
    "Logit": sigmoid,
    "Softmax": softmax,
}
# By the class of a model without a family, its link.
_MODEL_LINKS = {
    **dict.fromkeys(["GLS", "OLS", "QuantReg", "RLM", "WLS"], "Identity"),
    **dict.fromkeys(["NegativeBinomial", "NegativeBinomialP", "Poisson"], "Log"),
    "Logit": "Logit",
    "MNLogit": "Softmax",
}


def is_statsmodels_object(model: Any) -> bool:
    return type(model).__module__.startswith("statsmodels.")


class StatsmodelsEstimator:
    """Wraps the results of `fit`. It has one method of an estimator, which names its output."""

    def __init__(self, results: Any, *, logits: bool) -> None:
        """With `logits`, the output is the linear predictor."""
        if not hasattr(results, "params"):
            raise InvalidCircuitError(
                f"the {type(results).__name__} is a model without parameters; pass the results "
                "that its fit method returns"
            )
        self._results = results
        model = results.model
        link = _find_link(model)
        self._is_binary = link in ("CLogLog", "Logit") and not logits
        self._is_linear = logits and link != "Identity"
        if self._is_linear and link == "Softmax":
            raise InvalidCircuitError("cannot convert MNLogit with logits=True")
        self._inverse_link = None if logits else _INVERSE_LINKS[link]
        self._design = _find_design(model)
        # A negative binomial model's last parameter is its dispersion.
        weight_count = len(results.params) - getattr(model, "k_extra", 0)
        self._weights = np.asarray(results.params, float)[:weight_count].T
        if self._design is not None:
            self.feature_names_in_ = list_variables(self._design, model.data.frame)
        elif names := _find_column_names(model.data):
            self.feature_names_in_ = names[:weight_count]
        has_names = hasattr(self, "feature_names_in_")
        self.n_features_in_ = len(self.feature_names_in_) if has_names else weight_count
        method = "predict_proba" if self._is_binary or link == "Softmax" else "predict"
        setattr(self, "decision_function" if logits else method, self._compute_outputs)

    def convert_features(self, builder: CircuitBuilder, features: Features) -> Features:
        """Return the outputs of the estimator's method."""
        if self._design is not None:
            variables = dict(zip(self.feature_names_in_, features, strict=True))
            features = convert_design(builder, self._design, variables)
        weights = self._weights
        if self._inverse_link is softmax:
            # The first class is the reference.
            weights = np.vstack([np.zeros(len(features)), weights])
            return builder.apply_softmax(builder.apply_affine(features, weights))
        scores = builder.apply_affine(features, weights)
        outputs = (
            scores if self._inverse_link is None else builder.apply(self._inverse_link, scores)
        )
        return builder.add_complement(*outputs) if self._is_binary else outputs

    def _compute_outputs(self, records: Any) -> Any:
        options = {"which": "linear"} if self._is_linear else {}
        outputs = np.asarray(self._results.predict(records, **options), float)
        return np.column_stack([1 - outputs, outputs]) if self._is_binary else outputs


def _find_link(model: Any) -> str:
    name = type(model).__name__
    link = _MODEL_LINKS.get(name)
    if name in ("GEE", "GLM"):
        # Each link also has a deprecated class in lower case.
        class_name = type(model.family.link).__name__
        link = next((key for key in _INVERSE_LINKS if key.lower() == class_name.lower()), None)
        if link is None or not is_statsmodels_object(model.family.link):
            raise InvalidCircuitError(f"cannot convert {name} with the link {class_name}")
    if link is None or not is_statsmodels_object(model):
        raise InvalidCircuitError(
            f"cannot convert the results of {name}; docs/models.md lists the supported classes"
        )
    if any(
        getattr(model, term, None) is not None or getattr(model, f"_has_{term}", False)
        for term in ("offset", "exposure")
    ):
        raise InvalidCircuitError(
            f"cannot convert {name} with an offset or exposure, which its records do not have"
        )
    return link


def _find_column_names(data: Any) -> list[str] | None:
    """Return the column names of a model without a formula, also after `remove_data`."""
    if data.orig_exog is not None:
        return list(data.orig_exog.columns) if hasattr(data.orig_exog, "columns") else None
    names = list(data.xnames or ())
    # statsmodels gives these names to the columns of an array, and to a dispersion.
    is_generated = all(re.fullmatch(r"x\d+|const|alpha", str(name)) for name in names)
    return None if is_generated else names


def _find_design(model: Any) -> Any:
    """Return patsy's description of the model's formula, or None without a formula."""
    # statsmodels 0.15 renamed it.
    design = getattr(model.data, "model_spec", None) or getattr(model.data, "design_info", None)
    if design is not None and not type(design).__module__.startswith("patsy."):
        raise InvalidCircuitError(
            f"cannot convert a formula of {type(design).__module__}; fit the model with patsy"
        )
    return design
