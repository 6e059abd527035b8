"""The constructor options of scikit-learn's estimators that the converters account for."""

import inspect
from typing import Any

from keylease.errors import InvalidCircuitError

# Each of these is read by a converter, or affects predictions only through fitted attributes.
_OPTION_NAMES = """
    C Cs accept_sparse activation add_indicator aggressive_elimination algorithm alpha alpha_1
    alpha_2 alpha_init alpha_min_ratio alpha_per_target alphas average batch_size beta_1 beta_2
    bootstrap break_ties cache_size categorical_features categories ccp_alpha check_inverse
    class_weight coef0 compute_score copy copy_X covariance_estimator criterion cv
    decision_function_shape degree direction drop dtype dual early_stopping encoded_missing_value
    ensemble eps epsilon error_score estimator estimators eta0 extrapolation factor
    feature_name_combiner feature_names_out feature_range fill_value fit_baseline_model
    fit_intercept fit_path flatten_transform force_int_remainder_cols func gamma gcv_mode
    handle_unknown hidden_layer_sizes importance_getter include_bias init interaction_cst
    interaction_only intercept_scaling inv_kw_args inverse_func iterated_power jitter k
    keep_empty_features kernel knots l1_ratio l1_ratios l2_regularization lambda_1 lambda_2
    lambda_init learning_rate learning_rate_init link loss max_bins max_categories max_depth
    max_features max_fun max_iter max_leaf_nodes max_n_alphas max_resources max_samples
    max_subpopulation memory method min_features_to_select min_frequency min_impurity_decrease
    min_resources min_samples_leaf min_samples_split min_weight_fraction_leaf missing_values mode
    momentum monotonic_cst multi_class n_alphas n_candidates n_components n_estimators
    n_features_to_select n_iter n_iter_no_change n_jobs n_knots n_nonzero_coefs n_oversamples
    n_subsamples nesterovs_momentum noise_variance norm_order normalize nu oob_score order param
    param_distributions param_grid penalty penalty_factor percentile pos_label positive power
    power_iteration_normalizer power_t pre_dispatch precompute prefit priors probability quantile
    quantile_range random_state refit regressor remainder resource response_method
    return_train_score score_func scoring selection shrinkage shrinking shuffle smooth solver
    solver_options sparse_output sparse_threshold splitter step steps store_covariance
    store_cv_results store_cv_values strategy subsample svd_solver target_type threshold
    threshold_lambda thresholds ties tol transform_input transformer transformer_list
    transformer_weights transformers unit_variance unknown_value use_legacy_attributes validate
    validation_fraction verbose verbose_feature_names_out voting warm_start weights whiten
    with_centering with_mean with_scaling with_std
"""
_SUPPORTED_OPTIONS = frozenset(_OPTION_NAMES.split())


def check_options(model: Any) -> None:
    """Refuse any other option, such as one of a newer release, unless it has its default value."""
    # The options of the other libraries are checked in their fitted models' descriptions.
    if type(model).__module__.partition(".")[0] not in ("sklearn", "sksurv"):
        return
    for name, parameter in inspect.signature(type(model)).parameters.items():
        if name in _SUPPORTED_OPTIONS:
            continue
        value = getattr(model, name, parameter.default)
        is_unset = not value and not parameter.default if isinstance(value, bool | dict) else False
        if not is_unset and repr(value) != repr(parameter.default):
            raise InvalidCircuitError(
                f"cannot convert {type(model).__name__} with {name}={value!r:.80}"
            )
