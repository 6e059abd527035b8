# An idempotency key refused equal records with other bits

**Found by** following a lead of an independent test.

**How it showed.** A repetition with 0.0 for -0.0, or with a NaN of the other sign, gave `ALREADY_EXISTS`.

**Cause.** The request's HMAC covered the bits of each double.

**Fix.** It covers one zero and one NaN. None stays distinct only in a column with `null` or `rejects_null`. If that changes a value, the client
also computes the earlier HMAC, accepts a job that has it, and uses it for that key's further attempts.

**Cost.** A second pass over such records. A job of an earlier release that had such values still needs the same bits, since only their HMAC is
stored. For such records, an earlier release's client or unsubmitted batch gets `ALREADY_EXISTS` for a job of this one.

**Tests.** `test_idempotency_key_ignores_the_sign_of_zero_and_the_bits_of_nan` in `test_idempotency.py` fails without the fix.
`SubmissionTest.AKeyMatchesAnEarlierReleasesHmacOfNegativeZeros` covers the stored keys.
