# K12: some ciphertexts have no known answer

**Found by** a review of the journal. **Open.**

**How it would show.** A hardware defect that gives the same small, real error in both runs of a task, or in both compiler processes, passes where no known answer is decrypted. None was seen.

| Layout | Known answer |
|---|---|
| Coefficients, the real ring, bootstraps, merging plans | In every ciphertext |
| Slots, columns and grids of 8 or more records | In every ciphertext, unless the batch exactly fills one |
| Fewer than 8 records per ciphertext | Only in a last one that is not full |
| A statistic that is affine in its sums | In the imaginary part, from 8 records per ciphertext |
| A mean, or a function of a sum | None |

**Why the others cannot have one in place.** A known answer needs a record index, and a full ciphertext has none; a grid or a long vector may have only one. A statistic's indices are all summed, and a function mixes the real
part with the imaginary one that would carry the answer. So it takes a further ciphertext. That doubles a batch which exactly fills one, such as 1,024 records, adds a third to all at 4 records per ciphertext and doubles all at 2.
A statistic would need a second run of its last stages, which the job's format does not have. These costs are calculated; none of these changes was built.

The first needs only a client that requests the next batch class. For `risk_score.json`, the compiler estimates that class at 0.9 times the cost for 64 and 128 records, 1.6 times for 256, and twice for 512 and 8,192. Those are the
sizes that callers choose for throughput, and the other two cases would stay open, so it was left. A gateway would also have to look for such a job's plan in two classes. A known answer that takes no slot is one of the batch's own records, which
`run --check` uses. It needs the circuit and the records at decryption, which a subscriber and a later `job result` lack.

**What protects them.** Each real output outside the real ring must have an imaginary part of zero, which fails for any error that is not symmetric under conjugation, and every value must be within its interval. The
[comparison with the written circuit](../../decisions/plan-comparison.md) now also catches a repeated defect in the compiler's rewrites, though not in its lowering. The real ring's single column stays as weak as
[the review](../../decisions/review-real-ring-and-networks.md) found it.

**Tests.** `KnownAnswers.AreInEveryChunkUnlessTheBatchFillsOneExactly`, and `KnownIssueAFullChunkAndANonlinearStatisticHaveNone`.
