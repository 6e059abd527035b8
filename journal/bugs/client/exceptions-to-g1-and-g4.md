# G1 and G4 have exceptions that they do not state (K59)

**Found by** a [comparison of the documents](../examples/contradictory-documents.md) with the code.

**How it shows.** After a failed or cancelled job, its idempotency key gives a new job, where G1 promises the same one. A nonzero `drain_timeout_s` ends accepted jobs before their own timeouts, against G4.

**Cause.** Both are deliberate. A key that kept its failed job was [itself a bug](corrupt-key-result.md), and the operator orders the second.

**Open.** The code and the promises still differ. A key has at most one job that succeeds.

**Test.** `test_idempotency_key_returns_the_same_job_after_a_cancellation` expects the first failure.
