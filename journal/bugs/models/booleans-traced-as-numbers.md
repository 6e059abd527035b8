# F10, K15: comparisons were traced as numbers

**Found by** a tester of the converters (F10). K15 was known, and had been kept on purpose.

**How it showed.** `np.sum(np.diff(pulse > 100))` gave 0 for 4. `(x > 0) + (x > 1)`, `a += b` and `a @ b` of comparisons counted, where NumPy gives a logical or.

**Cause.** The tracer knew only whether elements are 0 or 1, which is also true of a numeric input, and not their dtype.

**Fix.** `Node.is_boolean` follows NumPy's dtype through every operation, and constants have it too. `np.diff` of Booleans is their exclusive or.

| Option for `a + b` of Booleans | Verdict |
|---|---|
| Count, as before | Differs from NumPy silently |
| A logical or, as NumPy | A points score written for 0.5.0 would change silently |
| **`TypeError` that names `1 * a + b` and `a \| b`** | Chosen, also for `-`, `@` and an in-place number |

`sum([a, b])` and the sum of two 0/1 columns count, as in NumPy. `np.diff` of a 0/1 input is refused, because the records may be Booleans or numbers. So is `np.reciprocal` of
a count, which NumPy truncates.

**Cost.** Formulas that added two comparisons must be edited. Their stored circuits still count.

**Tests.** `test_tracing_differential.py` runs 1,500 seeded random formulas with NumPy and through the tracer, and fails on 0.5.0. A search with 9,000 found no difference.
It replaces `test_sum_of_comparisons_counts_them`, which pinned K15.
