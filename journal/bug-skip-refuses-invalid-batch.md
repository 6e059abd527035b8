# With `skip`, a batch without a valid record is refused

**It is open.** **Found by** an independent test of the clients (promises PY-10 and CLI-11).

**How it showed.** `run_many(..., on_invalid="skip")` ended with `InvalidInputError` at a ward whose only patient lacked a value.

**Cause.** `_skip_invalid_rows` and `InvalidRecords::GetRefusal` refuse such a batch on purpose, as the tests of 2e55e21 require. No document said so.

**No fix has been tried.** It needs a `Result` without a job, and a rule for `submit`, `encrypt` and idempotency keys, which need one.

**Test.** `test_run_many_skips_a_batch_without_a_valid_record` expects the failure.
