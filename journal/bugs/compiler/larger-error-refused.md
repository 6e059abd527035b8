# F75: a larger `max_error` was refused

**Found by** a tester of the converters, in 4 of 68 random formulas.

**How it showed.** `1 - 0.9 ** exp(0.005 * age + 0.2 * (pulse > 100))` compiled at 0.02 but not at 0.05, where the message advised raising `max_error`.

**Cause.** From 0.05 on, a constant approximates the outer function. The comparison's series then has no effect on the output, and the noise allocation gives it more noise than the series admits. The first guess, an
approximation error that leaves the outer domain, was wrong.

**Fix.** After every other search has ended in unbounded noise, the compiler divides the error by four, up to twelve times. That plan meets the circuit's error too. Dropping the unused series would be cheaper, but would
change the keys of circuits that compile today.

**Test.** `Functions.ALargerErrorIsNotRefused`; `circuit compile` refused its formula before the fix. Six of 908 random circuits that 0.5.0 refuses now compile.

`test_error_monotonicity.py` compiles seeded random formulas at six errors. A survey of 300 random formulas at ten errors from 1e-4 to 100, under `auto`, `medium` and `full` and with both links, refused 15 at some error, and none
above an error that it had accepted.

**Cost.** Such a plan states the smaller bound. Monotonicity is not proved for other kinds of refusal.
