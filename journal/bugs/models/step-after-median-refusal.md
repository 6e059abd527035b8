# A step after a large AdaBoostRegressor was refused by a node's name

**Found by** an independent test of default models inside `VotingRegressor` and `TransformedTargetRegressor`.

**How it showed.** `node "affine_3": a weighted_median value can only be an output`, which names neither the model nor a remedy.

**Cause.** The converter falls back to the client's median without knowing what follows, and left the refusal to the circuit's parser.

**Fix.** `CircuitBuilder.build` refuses any reader of a median, so every composite estimator gets the same message.

**Test.** `test_refusal_of_a_step_after_the_client_median_names_the_model` in `test_median_tree.py` fails without the fix.
