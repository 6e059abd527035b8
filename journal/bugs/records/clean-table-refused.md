# Some clean tables are refused for a statistic (K54)

**Found by** a tester of [random tables](uuid-taken-for-concatenation.md).

**How it shows.** A table is refused if its identifiers mix MD5 and SHA-256 digests, or one random code has no digit. So is about one ordinary table in 1,000, and a last unknown phrase below categories of one word.

**Cause.** The checks for summary rows and footers are heuristics, and these rows resemble what they look for. A digest of twice the length resembles the concatenation that pandas computes as a sum of texts.

**Fix of the digests.** A concatenation starts and ends with identifiers of the same table. A cell of exactly 64 hexadecimal digits now counts as one only if it does, or if the check cannot know: the shorter identifiers repeat, or exceed 4,096.
`test_statistic_accepts_identifiers_from_two_hash_functions` failed before the fix, and still refuses five concatenations.

**A regression of that fix,** found by a tester of the clients, gave a wrong answer. The cell was compared only with identifiers of the most frequent size, so a subtotal of two MD5 identifiers among SHA-1 ones
counted as a patient: 52 instead of 44. It is now compared with the identifiers of every shorter size. `SummaryRowTest.RefusesTwoConcatenatedMd5IdentifiersAmongLongerOnes` failed before that.
The cost is that a digest is refused again if identifiers of any shorter size repeat, or if it starts or ends with a very short one.

**Open.** The other cases. A code of four letters has the same bytes as a ward's name in a subtotal, and a phrase the same as a footer, so accepting them would turn refusals into wrong sums.
`test_statistic_accepts_a_random_code_without_a_digit` expects that failure.
