# A computed cutoff ties in the plan, but not in the reference

**Open.** A wrong answer, which 0.5.0 gives too for the first circuit. **Found by** a tester of [the fix for wide columns](cutoffs-on-wide-columns-refused.md).

| Circuit, at a resolution of 0.1 | Record | NumPy | `Circuit.evaluate` | Encrypted |
|---|---|---|---|---|
| `a > b + (256.2 - 255.8)` on 1 to 384 | (1.4, 1) | 1 | 1 | 0 |
| `((a - b) / 7 / 0.2).sum_records() >= (256.8 - 255.2) / 7 / 0.2` on 1 to 261 | (2.6, 1) | 0 | 0 | 1 |

`run --check` reports `VERIFICATION_FAILED` for both. With a rounded cutoff, the encrypted result equals the reference.

**Cause,** from reading the code. The reference's tolerance follows each record's terms (`ComparisonOperand::operator+`), so it ties large records only. The plan ties every record with that exact operand.
[`RoundCutoffs`](../../decisions/ties.md#a-cutoff-with-larger-errors-than-some-records) removes that disagreement, but `MakeCandidate` covers no comparison of two operands.
For a statistic, the search draws two records, and apparently misses the small ones.

**Fix.** None yet. The reference must use the plan's ties, or the circuit must be refused.

**Tests.** Both tests of `python/tests/test_known_tie_issues.py` are strict expected failures.
