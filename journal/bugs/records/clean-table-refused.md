# Some clean tables are refused for a statistic (K54)

**Found by** a tester of [random tables](uuid-taken-for-concatenation.md).

**How it shows.** A table is refused if its identifiers mix MD5 and SHA-256 digests, or one random code has no digit. So is about one ordinary table in 1,000, and a last unknown phrase below categories of one word.

**Cause.** The checks for summary rows and footers are heuristics, and these rows resemble what they look for. A digest of twice the length resembles the concatenation that pandas computes as a sum of texts.

**Open.** No fix was tried. A looser check would let more subtotals pass, which gives wrong answers instead of refusals.

**Test.** `test_statistic_accepts_identifiers_from_two_hash_functions` expects the first failure.
