# `catalog publish` never listed what Chebyshev digits disclose

**Found by** a tester, who published three traced scores. Their subscriber's small jobs took [digits](../../decisions/series-from-digits.md), but the operator's list of disclosures did not mention them.

**Cause.** The list was derived from the default plan. That plan has no batch size, and only batches of up to 256 records take digits, so the sentence could never appear.

**Fix.** The sentence follows the circuit's `input_encoding`. It also says that the subscriber learns which columns the model reads, because a column whose weights are all zero gets no lane.

**Rejected.** Also compiling the plan of one record. The subscriber's keys and batch size decide whether a plan has digits, so no single plan shows all that it may receive.

**Test.** `test_publication_discloses_the_encoding_that_only_small_batches_take`, which failed without the fix.
