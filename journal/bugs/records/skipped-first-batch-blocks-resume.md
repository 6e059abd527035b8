# A keyed `run_many` whose first batch was skipped does not find the jobs of a deleted circuit

**Found by** an independent test of the clients.

**How it showed.** The repetition gave `NOT_FOUND`. It succeeded if the batch without a valid record was the second.

**Cause.** The plan was taken from the first batch's job, which does not exist.

**Fix.** With `on_invalid="skip"` and a text as the key, the jobs of the next 16 batches are tried too.

**Cost.** Such a call makes 16 more lookups before it reports an unknown circuit or a missing key.

**Test.** `test_run_many_with_skipped_first_batches_finds_the_jobs_of_a_deleted_circuit` fails without the fix.

**Open.** A key function needs the later batches. Reading ahead was rejected: for a misspelled circuit, it would consume the caller's iterator
and delay the error. `test_run_many_with_a_key_function_and_a_skipped_first_batch_finds_its_jobs` expects that failure.
