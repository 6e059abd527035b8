# A keyed `run_many` whose first batch was skipped does not find the jobs of a deleted circuit

**Found by** an independent test of the clients.

**How it showed.** The repetition gave `NOT_FOUND`. It succeeded if the batch without a valid record was the second.

**Cause.** The plan was taken from the first batch's job, which does not exist.

**First fix.** With a text as the key, the jobs of the next 16 batches were tried too. That helped neither a key function nor a longer run of skipped batches.

**Fix.** If a batch has no job and the circuit cannot run, the plans of the circuit's other keyed jobs are tried, newest first. If one skips every record, the batch
gets its rows of NaN. The first batch with a job still sets the plan of the others.

**Rejected.** Reading ahead: for a misspelled circuit, it would consume the caller's iterator and delay the error.

**Cost.** With `on_invalid="skip"`, a keyed call lists the tenant's keyed jobs before it reports an unknown circuit or a missing key. If several versions have such
jobs, the leading rows of NaN can have the columns of a newer one.

**Test.** `test_run_many_with_skipped_first_batches_finds_the_jobs_of_a_deleted_circuit`, with 20 skipped batches and both kinds of key.
