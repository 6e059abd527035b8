# LOSS-10: `--retention 0100` was octal, and an empty value meant never

**Found by** an independent test of recovery.

**How it showed.** A result with a retention of `0100` was deleted after 71 s. `--retention ""` exited with 0.

**Cause.** CLI11 detects the base of an integer, converts an empty value to zero, wraps a negative value of an unsigned
option, and lets NaN pass a range.

**Fix.** `RequireDecimalNumbers` gives every numeric option of `keylease`, `keylease-bench`, `keyleased` and
`store_benchmark` a validator, which accepts only a finite decimal number and passes on its canonical form. Sizes,
`--steps` and `--shard INDEX/COUNT` have their own parsers, which were decimal already.

**Cost.** Hexadecimal values are refused. No document had one.

**Tests.** The two cases of `NumericOptionsTest`.
