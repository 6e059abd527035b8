# After an assignment to `job_id`, a result had another job's patients

**Found by** writing the missing test of [`AsyncJob.job_id`](../client/async-client-ignores-attributes.md).

**How it showed.** After `job.job_id = other_id`, `get_result().to_frame()` listed the other job's scores under the first job's index.

**Cause.** A `Job` from `submit` holds its index and skipped rows, and attaches them without verification.

**Fix.** Assigning another identifier drops both, so the result gets that job's saved labels.

**Cost.** None.

**Test.** `test_job_with_an_assigned_identifier_drops_its_labels` in `test_row_identity.py` fails without the fix.
