# The ciphertext parser accepted a folded selection beyond the first half

**Found by** `scripts/fuzz.sh`, after 876,000 inputs.

**How it showed.** `violated property: a compact ciphertext has one encoding`.

**Cause.** Folding subtracts coefficient N - i from coefficient i, so it is defined only for a selection within the first half.
`ValidateCompaction` did not require that. No client writes such a header, because a plan's folded inputs end at N / 2.

**Fix.** `ValidateCompaction` refuses it, and names `end` and `ring_degree`.

**Cost.** None.

**Test.** `CompactionTest.RefusesInvalidShapesAndBytes` fails without the fix.
