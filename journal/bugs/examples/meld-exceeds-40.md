# WRONG-12: the MELD example exceeded 40 and ignored dialysis

**Found by** an independent test of the items that the journal left open.

**How it showed.** Creatinine 3.5, bilirubin 30 and INR 3.5 gave 45. A patient on dialysis with normal values got 6
instead of 20.

**Cause.** The example left out both rules, because the compiler refused `round(minimum(score, 40))`. Exact rounding
needs an error below the score's distance from a half-integer, under a millionth, and a kink cannot be approximated
that closely.

**Fix.** The circuit has a `dialysis` input and the cap. Rounding is monotone, so the compiler may move a `minimum` or
`maximum` with a constant behind a final `round`, where the client applies it. It does so only for a circuit that it
would otherwise refuse, so no existing plan changes.

**Failed attempt.** A comparison on the three terms quantized to thirds has a wide gap, and can select 40 under
encryption. With all 35 limbs its error was 0.009, where 4.9e-7 is needed.

**Cost.** Such a plan has format version 4, with `clamp_minimum` and `clamp_maximum`, and older clients refuse it. The
holder of the secret can decrypt the unclamped value, as it can the logits of a final softmax. The example's input has
a fourth column. On a busy machine it scored 1,450 records per core-second, where 4,900 were measured before.

**Tests.** `test_meld_has_its_limits_and_the_dialysis_rule`, which runs encrypted, and
`Resolution.TheClientClampsARoundedOutputThatIsTooDeepOtherwise`.
