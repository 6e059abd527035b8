# G1 and G4 had exceptions that they did not state (K59, X20, X21)

**Found by** a [comparison of the documents](../examples/contradictory-documents.md) with the code.

**How it shows.** After a failed or cancelled job, its idempotency key gives a new job, where G1 promises the same one. A nonzero `drain_timeout_s` ends accepted jobs before their own timeouts, against G4.

**Cause.** Both are deliberate. A key that kept its failed job was [itself a bug](corrupt-key-result.md), and the operator orders the second.

**Decision.** In both halves the wording was wrong. The history shows that each behaviour was in the manual before its promise's sentence was written, so no release promised the one without stating the other.

| Half | Changing the code instead |
|---|---|
| G1 | A key would keep its failed job, so a command that follows the manual of 0.5.0 and is rerun with its key would fail for ever. What a caller relies on is that a key never has two jobs that can succeed. G1 now says that |
| G4 | The setting would have to be ignored, and an operator who has set it could no longer bound the life of a retired secret. It is off by default, and is the operator's form of `--immediate`. G4 now names it |

No behaviour changed.

**Test.** `test_idempotency_key_has_one_job_that_has_not_failed_or_been_cancelled` replaces the expected failure, and checks G1's sentence for an unfinished, a cancelled and a succeeded job.
It omits a failed job, which `JobServiceTest.AnIdempotencyKeyOutlivesTheDeletionOfItsFailedJob` in job_service_test.cc covers.
