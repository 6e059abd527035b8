# With `skip`, a batch without a valid record is refused

**Found by** an independent test of the clients.

**How it showed.** `run_many(..., on_invalid="skip")` ended with `InvalidInputError` at a ward whose only patient lacked a value.

**Cause.** `_skip_invalid_rows` and `InvalidRecords::GetRefusal` refuse such a batch on purpose, as the tests of 2e55e21 require. No document said so.

**Fix.** `run` and `run_many`, blocking or not, return the skipped rows without a job, also for an empty batch. `delete_jobs` ignores the
`job_id` of None, because a loop that deletes each result's job would otherwise end at the same batch. `submit`, `encrypt` and
per-batch statistics still refuse, and say why.

**Cost.** `Result.job_id` and `generation` can be None. An input that is wholly wrong shows only in the skipped records. Such a batch
neither uses nor checks its idempotency key.

**Test.** `test_batch_without_a_valid_record_gives_rows_of_nan` fails without the fix. `test_job_and_batch_statistic_require_a_valid_record`
covers the refusals.

**The command line.** `run` writes such a file's rows without a job. `InputCommandTest.OnlyRunAcceptsAFileWithoutAValidRecord` replaces the
expected failure that showed the refusal. Two `TextColumnTest.AnotherSpelling*` tests relied on it, and now require the refusal without `skip`.
