# A threshold one double beside a logarithm or an exponential tied with it

**Found by** the author of [an earlier fix](remaining-ties.md). **Fixed for traced formulas.**

**How it showed.** `np.log(x) >= np.nextafter(np.log(7), 9)` was 1 at 7, where NumPy gives 0. So were the same forms of `exp`, `tanh`, `**`, `log10`, `log1p` and `140 / x`.

**Cause.** Libraries round these functions differently, and the tracer writes some as two operations. So the compiler gives every threshold within a relative 1e-14 a tie.

**Fix.** The tracer runs beside the user's NumPy. Each node keeps the call that it was traced from, and `Circuit.from_outputs` [repeats those calls](../../decisions/ties.md#the-tracer-asks-numpy) on the valid records.
If NumPy and the circuit differ near the threshold, it refuses the formula and names the record. No digest changes.

**Open.** A JSON circuit does not say which library computed its threshold. One file may come from `log10(x) >= log10(7)` in one program, and from the double beside that value in another, and these need opposite results.
No rule on the file can give both, and refusing both would refuse every `log(x) >= log(c)`. Such a threshold still ties, as the manual says. `test_known_tie_issues.py` shows it.

**Tests.** `test_a_computed_threshold_gives_numpys_results_or_is_refused` failed for all seven formulas with such a function, and so did `test_a_single_tie_among_many_records_is_compared_with_numpy`.

**Cost.** Tracing a comparison with a computed constant evaluates arrays of up to 4 million numbers, and then searches for ties as the compiler does. Jobs are not affected.
