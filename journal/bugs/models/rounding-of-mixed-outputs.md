# F12: two further gaps in the bound on a model's rounding

**Found by** a tester of the fixes.

**A network among an ensemble's members exempted the whole circuit.** A `VotingRegressor` of XGBoost with a `log1p` target and a small perceptron stated a `source_error` of 0.00035, and differed by 0.00096. The bound is now required
whenever a scalar exponential reaches an output by linear steps. A vector of them, as in an ELU layer, still counts as a hidden layer.

**The raised default followed an output's widest element.** With a cost and a risk as targets, `max_error` rose to 0.7 beside a risk whose spread was 0.32. The narrowest element that varies now decides.

**Tests.** `test_a_network_in_an_ensemble_does_not_exempt_the_link_of_another_member` and `test_default_max_error_does_not_rise_above_the_spread_of_a_narrow_output` failed without the fix.

**Remains.** With ranges instead of samples, generated records inflate an exponential's spread: one Poisson model got a `max_error` of 0.2 at a median of 1. That bound is stated, and its actual error was 0.0005.
