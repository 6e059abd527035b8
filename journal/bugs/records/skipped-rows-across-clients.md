# A job with skipped rows and no identifiers was refused with its own input in the other client

**Found by** an independent test of the clients.

**How it showed.** A ward used `encrypt --on-invalid skip` without `--id-column`. Python's `get_result(inputs=...)` then said that the labels
differ. So did `job result --labels` for a job from Python.

**Cause.** Python binds a default index as a column of row numbers, and the command line binds no column.

**Fix.** The verification tries both forms. Binding one form in both clients would have left stored jobs unreadable.

**Cost.** Such labels are hashed twice.

**Test.** `test_either_client_places_the_skipped_rows_of_a_job_without_identifiers`, which fails without the fix.
