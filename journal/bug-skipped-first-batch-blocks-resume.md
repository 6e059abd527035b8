# A keyed `run_many` whose first batch was skipped does not find the jobs of a deleted circuit

**Found by** an independent test of the clients. **It is open,** and no fix has been tried.

**How it shows.** The repetition gives `NOT_FOUND`. It succeeds if the batch without a valid record is the second.

**Cause.** Presumably the plan is taken from the first batch's job, which does not exist.

**Test.** `test_run_many_with_a_skipped_first_batch_finds_the_jobs_of_a_deleted_circuit`.
