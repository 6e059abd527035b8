"""scikit-learn's predictors and composite estimators, and Cox models."""

from collections.abc import Callable, Sequence
from typing import Any, Literal

import numpy as np

from keylease._conversion.boosting_libraries import sum_lightgbm, sum_xgboost
from keylease._conversion.builder import CircuitBuilder, Features
from keylease._conversion.catboost_models import sum_catboost
from keylease._conversion.containers import get_float_type, list_dtypes
from keylease._conversion.features import ColumnFeature, Feature, Scaling
from keylease._conversion.sklearn_options import check_options
from keylease._conversion.sklearn_transformers import (
    TRANSFORMERS,
    apply_function,
    note_float64,
    select_features,
)
from keylease._conversion.sklearn_trees import (
    average_forest,
    compute_weighted_median,
    sum_adaptive_boosting,
    sum_gradient_boosting,
    sum_histogram_boosting,
)
from keylease._conversion.statsmodels_results import StatsmodelsEstimator
from keylease._conversion.step_input import StepInput
from keylease.errors import InvalidCircuitError
from keylease.functions import exp, relu, sigmoid, tanh

# The model's method that is converted.
Method = Literal["transform", "predict", "decision_function", "predict_proba"]
_Converter = Callable[[CircuitBuilder, Any, StepInput, Method], Features]

# By package, how the names of its supported classes start.
_CLASS_PREFIXES = {
    "sklearn": "",
    "sksurv": "Cox",
    "lifelines": "Cox",
    "xgboost": "XGB",
    "lightgbm": "LGBM",
    "catboost": "CatBoost",
    # The adapters of native_boosters.py.
    "keylease": "",
}
_TARGET_SCALERS = ("MaxAbsScaler", "MinMaxScaler", "RobustScaler", "StandardScaler")
# By the class of a wrapper, the attribute with the model that it delegates to.
_WRAPPERS = {
    "FixedThresholdClassifier": "estimator_",
    "FrozenEstimator": "estimator",
    "GridSearchCV": "best_estimator_",
    "HalvingGridSearchCV": "best_estimator_",
    "HalvingRandomSearchCV": "best_estimator_",
    "RandomizedSearchCV": "best_estimator_",
    "TunedThresholdClassifierCV": "estimator_",
}
_CLASSIFIER_LINKS = ("HalfLogitLink", "LogitLink", "MultinomialLogit")
_ACTIVATIONS = {"relu": relu, "tanh": tanh, "logistic": sigmoid}


def convert_model(
    builder: CircuitBuilder, model: Any, inputs: StepInput, method: Method
) -> Features:
    """Return the outputs of `model`'s `method`."""
    if model is None or model == "passthrough":
        return inputs.features
    if model == "drop":
        return []
    if isinstance(model, StatsmodelsEstimator):
        return model.convert_features(builder, inputs.features)
    name = get_class_name(model)
    if name in _WRAPPERS | TRANSFORMERS | _COMPOSITES | _PREDICTORS:
        check_options(model)
    if name in _WRAPPERS:
        return convert_model(builder, get_delegate(model), inputs, method)
    if method == "transform" and name in TRANSFORMERS:
        return TRANSFORMERS[name](builder, model, inputs)
    if method == "predict_proba" and _is_multilabel(model):
        raise InvalidCircuitError(f"cannot convert {name} with several labels per record")
    if name in _COMPOSITES or (method != "transform" and name in _PREDICTORS):
        return (_COMPOSITES | _PREDICTORS)[name](builder, model, inputs, method)
    raise InvalidCircuitError(
        f"cannot convert {type(model).__name__} of module {type(model).__module__}; docs/models.md "
        "lists the supported classes, and no subclass of them is supported"
    )


def get_delegate(model: Any) -> Any:
    """Return the model that a wrapper delegates to, or None if `model` is no wrapper."""
    name = get_class_name(model)
    if name in _WRAPPERS and not hasattr(model, _WRAPPERS[name]):
        raise InvalidCircuitError(f"the {name} is not fitted, or has refit=False")
    return getattr(model, _WRAPPERS[name]) if name in _WRAPPERS else None


def get_class_name(model: Any) -> str:
    """Return "" unless the class is a library's own, because a subclass may override any method."""
    package, name = type(model).__module__.partition(".")[0], type(model).__name__
    is_supported = package in _CLASS_PREFIXES and name.startswith(_CLASS_PREFIXES[package])
    return name if is_supported else ""


def _is_multilabel(model: Any) -> bool:
    is_network = hasattr(model, "out_activation_")
    has_several_outputs = getattr(model, "n_outputs_", 1) > 1
    return bool(
        getattr(model, "multilabel_", False)
        or (has_several_outputs and not (is_network and model.out_activation_ == "softmax"))
    )


def _convert_pipeline(
    builder: CircuitBuilder, model: Any, inputs: StepInput, method: Method
) -> Features:
    for _, step in model.steps[:-1]:
        features = convert_model(builder, step, inputs, "transform")
        inputs = StepInput(features, inputs.transform_records(step))
    return convert_model(builder, model.steps[-1][1], inputs, method)


def _join_branches(
    builder: CircuitBuilder, model: Any, branches: Sequence[tuple[str, Any, StepInput]]
) -> Features:
    outputs: list[Feature] = []
    for name, member, inputs in branches:
        features = convert_model(builder, member, inputs, "transform") if inputs.features else []
        weight = (model.transformer_weights or {}).get(name, 1)
        if weight != 1 and features:
            note_float64(builder, features)
            records = inputs.transform_records(member)
            dtypes = (
                [np.float64] * len(features) if records is None else list_dtypes(records * weight)
            )
            features = [
                builder.scale(feature, Scaling(factor=float(weight), dtype=get_float_type(dtype)))
                for feature, dtype in zip(features, dtypes, strict=True)
            ]
        outputs += features
    return outputs


def _convert_column_transformer(
    builder: CircuitBuilder, model: Any, inputs: StepInput, _method: Method
) -> Features:
    # It resolves names, masks, slices and callables. No public attribute does.
    positions = model._transformer_to_input_indices
    branches = [
        (name, member, inputs.select_columns(positions[name]))
        for name, member, _ in model.transformers_
    ]
    outputs = _join_branches(builder, model, branches)
    builder.input.dropped_columns |= _list_columns(inputs.features) - _list_columns(outputs)
    return outputs


def _list_columns(features: Features) -> set[int]:
    return {feature.column_index for feature in features if isinstance(feature, ColumnFeature)}


def _convert_union(
    builder: CircuitBuilder, model: Any, inputs: StepInput, _method: Method
) -> Features:
    return _join_branches(
        builder, model, [(name, member, inputs) for name, member in model.transformer_list]
    )


def _convert_elimination(
    builder: CircuitBuilder, model: Any, inputs: StepInput, method: Method
) -> Features:
    selected = StepInput(select_features(builder, model, inputs), inputs.transform_records(model))
    return convert_model(builder, model.estimator_, selected, method)


def _average(builder: CircuitBuilder, members: Sequence[Features], weights: Any = None) -> Features:
    weights = np.ones(len(members)) if weights is None else np.array(weights, float)
    if len(members) == 1:
        return members[0]
    return [
        builder.combine(column, weights / weights.sum()) for column in zip(*members, strict=True)
    ]


def _convert_voting(
    builder: CircuitBuilder, model: Any, inputs: StepInput, method: Method
) -> Features:
    if getattr(model, "voting", "soft") != "soft":
        raise InvalidCircuitError('cannot convert VotingClassifier with voting="hard"')
    members = [convert_model(builder, member, inputs, method) for member in model.estimators_]
    return _average(builder, members, model._weights_not_none)


def _convert_calibration(
    builder: CircuitBuilder, model: Any, inputs: StepInput, _method: Method
) -> Features:
    if model.method != "sigmoid" and (model.method != "isotonic" or len(model.classes_) > 2):
        raise InvalidCircuitError(
            f"cannot convert CalibratedClassifierCV of {len(model.classes_)} classes with method="
            f'"{model.method}"; use "sigmoid"'
        )
    logits: list[Feature] = []
    binary_members: list[Features] = []
    for member in model.calibrated_classifiers_:
        if len(member.estimator.classes_) != len(model.classes_):
            raise InvalidCircuitError(
                "cannot convert CalibratedClassifierCV with a fold that lacks a class"
            )
        has_decision = hasattr(member.estimator, "decision_function")
        method: Method = "decision_function" if has_decision else "predict_proba"
        scores = convert_model(builder, member.estimator, inputs, method)
        if len(model.classes_) == 2:
            # With one node for each fold, the client can apply the sum of their links.
            probability = _calibrate_score(builder, member.calibrators[0], scores[-1])
            binary_members.append(builder.add_complement(probability))
            continue
        for score, calibrator in zip(
            scores[-len(member.calibrators) :], member.calibrators, strict=True
        ):
            logits.append(builder.combine([score], [-calibrator.a_], -calibrator.b_))
    if binary_members:
        return _average(builder, binary_members)
    probabilities = builder.apply(sigmoid, logits)
    width = len(logits) // len(model.calibrated_classifiers_)
    members = [probabilities[start : start + width] for start in range(0, len(logits), width)]
    return _average(builder, [_normalize_one_versus_rest(builder, member) for member in members])


def _calibrate_score(builder: CircuitBuilder, calibrator: Any, score: Feature) -> Feature:
    if hasattr(calibrator, "a_"):
        return builder.apply(sigmoid, [builder.combine([score], [-calibrator.a_], -calibrator.b_)])[
            0
        ]
    points = calibrator.X_thresholds_, calibrator.y_thresholds_
    return builder.apply(lambda scores: np.interp(scores, *points), [score])[0]


def _normalize_one_versus_rest(builder: CircuitBuilder, probabilities: Features) -> Features:
    if len(probabilities) == 1:
        return builder.add_complement(probabilities[0])
    return builder.normalize(probabilities)


def _convert_transformed_target(
    builder: CircuitBuilder, model: Any, inputs: StepInput, method: Method
) -> Features:
    transformer = model.transformer_
    name = type(transformer).__name__
    is_builtin = type(transformer).__module__.startswith("sklearn.")
    is_function = name == "FunctionTransformer" and not transformer.inv_kw_args
    if not (is_builtin and (is_function or name in _TARGET_SCALERS)):
        raise InvalidCircuitError(
            f"cannot convert TransformedTargetRegressor with the transformer {transformer!r:.80}"
        )
    check_options(transformer)
    predictions = convert_model(builder, model.regressor_, inputs, method)
    if is_function:
        return apply_function(builder, transformer.inverse_func, predictions)
    # Each of these scalers has an affine inverse.
    bias = transformer.inverse_transform(np.zeros((1, len(predictions))))[0]
    scales = np.ones(len(bias)) if transformer.scale_ is None else transformer.scale_.astype(float)
    return builder.apply_affine(
        predictions, np.diag(1 / scales if name == "MinMaxScaler" else scales), bias
    )


def _apply_link(builder: CircuitBuilder, scores: Features, method: Method) -> Features:
    """Return `scores`, or for `predict_proba` their logistic or softmax probabilities."""
    if method != "predict_proba":
        return scores
    if len(scores) > 1:
        return builder.apply_softmax(scores)
    return builder.add_complement(*builder.apply(sigmoid, scores))


def _apply_loss_link(
    builder: CircuitBuilder, loss: Any, scores: Features, method: Method
) -> Features:
    link_name = type(loss.link).__name__
    links = ("IdentityLink", "LogLink") if method == "predict" else _CLASSIFIER_LINKS
    if link_name not in links:
        raise InvalidCircuitError(f"cannot convert a loss with the link {link_name}")
    if link_name == "LogLink":
        return builder.apply(exp, scores)
    if link_name == "HalfLogitLink" and method == "predict_proba":
        scores = builder.apply_affine(scores, [[2]])
    return _apply_link(builder, scores, method)


def _convert_linear(
    builder: CircuitBuilder, model: Any, inputs: StepInput, method: Method
) -> Features:
    name = type(model).__name__
    if getattr(model, "kernel", "linear") != "linear":
        raise InvalidCircuitError(f"cannot convert {name} with kernel={model.kernel!r}")
    if hasattr(model, "kernel") and hasattr(model, "classes_"):
        if method == "predict_proba":
            raise InvalidCircuitError(
                f"cannot convert the probabilities of {name}; pass logits=True"
            )
        if len(model.classes_) > 2 and model.decision_function_shape != "ovo":
            raise InvalidCircuitError(f"cannot convert the votes of {name}; use LinearSVC")
    scores = builder.apply_affine(inputs.features, model.coef_, model.intercept_)
    if hasattr(model, "_base_loss"):
        return _apply_loss_link(builder, model._base_loss, scores, method)
    if method != "predict_proba":
        return scores
    if getattr(model, "loss", "log_loss") != "log_loss":
        raise InvalidCircuitError(
            f"cannot convert the probabilities of loss={model.loss!r}; pass logits=True"
        )
    multi_class = getattr(model, "multi_class", None)
    if (
        name == "SGDClassifier"
        or multi_class == "ovr"
        or getattr(model, "solver", "") == "liblinear"
    ):
        return _normalize_one_versus_rest(builder, builder.apply(sigmoid, scores))
    # Fitted with a softmax over two classes, a model's probability is sigmoid(2 * logit).
    is_doubled = multi_class == "multinomial" and len(scores) == 1
    return _apply_link(
        builder, builder.apply_affine(scores, [[2]]) if is_doubled else scores, method
    )


def _convert_perceptron(
    builder: CircuitBuilder, model: Any, inputs: StepInput, method: Method
) -> Features:
    if model.activation not in ("identity", *_ACTIVATIONS):
        raise InvalidCircuitError(
            f"cannot convert {type(model).__name__} with activation={model.activation!r}"
        )
    features = inputs.features
    for index, (weights, bias) in enumerate(zip(model.coefs_, model.intercepts_, strict=True)):
        if index > 0 and model.activation != "identity":
            builder.may_have_hidden_layers = True
            features = builder.apply(_ACTIVATIONS[model.activation], features)
        features = builder.apply_affine(features, weights.T, bias)
    if model.out_activation_ == "exp":
        return builder.apply(exp, features)
    return _apply_link(builder, features, method)


def _convert_boosting(
    builder: CircuitBuilder, model: Any, inputs: StepInput, method: Method
) -> Features:
    sum_stages = sum_histogram_boosting if hasattr(model, "_predictors") else sum_gradient_boosting
    return _apply_loss_link(builder, model._loss, sum_stages(builder, model, inputs), method)


def _convert_boosting_library(
    builder: CircuitBuilder, model: Any, inputs: StepInput, method: Method
) -> Features:
    if hasattr(model, "get_booster"):
        scores, link = sum_xgboost(builder, model, inputs)
    elif get_class_name(model).startswith("CatBoost"):
        scores, link = sum_catboost(builder, model, inputs)
    else:
        scores, link = sum_lightgbm(builder, model, inputs, is_raw=method == "decision_function")
    if method == "predict" and link != "identity":
        return builder.apply(exp if link == "exp" else sigmoid, scores)
    return _apply_link(builder, scores, method)


def _convert_adaptive_boosting(
    builder: CircuitBuilder, model: Any, inputs: StepInput, method: Method
) -> Features:
    scores = sum_adaptive_boosting(builder, model, inputs)
    if method == "predict_proba" and len(scores) > 1:
        scores = builder.apply_affine(scores, np.eye(len(scores)) / (len(scores) - 1))
    return _apply_link(builder, scores, method)


def _convert_one_versus_rest(
    builder: CircuitBuilder, model: Any, inputs: StepInput, method: Method
) -> Features:
    scores = [convert_model(builder, member, inputs, method)[-1] for member in model.estimators_]
    return _normalize_one_versus_rest(builder, scores) if method == "predict_proba" else scores


def _convert_coxnet(
    builder: CircuitBuilder, model: Any, inputs: StepInput, _method: Method
) -> Features:
    return builder.apply_affine(inputs.features, model.coef_[:, -1], -model.offset_[-1])


def _convert_cox_fitter(
    builder: CircuitBuilder, model: Any, inputs: StepInput, method: Method
) -> Features:
    if model.baseline_estimation_method != "breslow":
        raise InvalidCircuitError("cannot convert CoxPHFitter with a parametric baseline")
    if not set(model.params_.index) <= set(model._central_values.columns):
        raise InvalidCircuitError("cannot convert CoxPHFitter with a formula that derives columns")
    logarithms = builder.apply_affine(
        inputs.features, model.params_, -model.params_ @ model._norm_mean
    )
    return builder.apply(exp, logarithms) if method == "predict" else logarithms


_COMPOSITES: dict[str, _Converter] = {
    "ColumnTransformer": _convert_column_transformer,
    "FeatureUnion": _convert_union,
    "Pipeline": _convert_pipeline,
}

_LINEAR_MODELS = """
    ARDRegression BayesianRidge ElasticNet ElasticNetCV GammaRegressor HuberRegressor Lars LarsCV
    Lasso LassoCV LassoLars LassoLarsCV LassoLarsIC LinearDiscriminantAnalysis LinearRegression
    LinearSVC LinearSVR LogisticRegression LogisticRegressionCV MultiTaskElasticNet MultiTaskLasso
    MultiTaskElasticNetCV MultiTaskLassoCV NuSVC NuSVR OrthogonalMatchingPursuit
    OrthogonalMatchingPursuitCV Perceptron PoissonRegressor QuantileRegressor Ridge RidgeCV
    RidgeClassifier RidgeClassifierCV SGDClassifier SGDRegressor SVC SVR TheilSenRegressor
    TweedieRegressor
"""


def _list_classes(*prefixes: str) -> list[str]:
    return [prefix + suffix for prefix in prefixes for suffix in ("Classifier", "Regressor")]


_PREDICTORS: dict[str, _Converter] = {
    "AdaBoostClassifier": _convert_adaptive_boosting,
    "AdaBoostRegressor": lambda builder, model, inputs, _: compute_weighted_median(
        builder, model, inputs
    ),
    "CalibratedClassifierCV": _convert_calibration,
    "CoxPHFitter": _convert_cox_fitter,
    "CoxPHSurvivalAnalysis": lambda builder, model, inputs, _: builder.apply_affine(
        inputs.features, model.coef_
    ),
    "CoxnetSurvivalAnalysis": _convert_coxnet,
    "OneVsRestClassifier": _convert_one_versus_rest,
    "RFE": _convert_elimination,
    "RFECV": _convert_elimination,
    "TransformedTargetRegressor": _convert_transformed_target,
    **dict.fromkeys(_LINEAR_MODELS.split(), _convert_linear),
    **dict.fromkeys(_list_classes("CatBoost", "LGBM", "XGB", "XGBRF"), _convert_boosting_library),
    **dict.fromkeys(["LightGBMBooster", "XGBoostBooster"], _convert_boosting_library),
    **dict.fromkeys(_list_classes("MLP"), _convert_perceptron),
    **dict.fromkeys(_list_classes("Voting"), _convert_voting),
    **dict.fromkeys(_list_classes("GradientBoosting", "HistGradientBoosting"), _convert_boosting),
    **dict.fromkeys(
        _list_classes("DecisionTree", "ExtraTree", "ExtraTrees", "RandomForest"),
        lambda builder, model, inputs, _: average_forest(builder, model, inputs),
    ),
}
