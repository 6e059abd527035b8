# A keyed submission of an existing job saved no row labels

**Found by** an independent test of the clients.

**How it showed.** After `Client.run` and then `submit` with one idempotency key, `keylease job result` on that host gave `NOT_FOUND`
for the labels.

**Cause.** A submission that found its job assumed that the first one had saved them.

**Fix.** If the job has no label file, the submission verifies its labels against the job's commitment, and saves them. That also
works after a rotation. If it cannot verify or write them, it returns the job as before.

The same test noted that [`run` and `run_many` saved no labels](run-saves-no-labels.md).

**Cost.** One more HMAC of the labels and one file, in the first such repetition.

**Test.** `test_keyed_submission_saves_the_labels_of_an_existing_job` in `test_row_identity.py` fails without the fix.

**A stale file.** An independent test of this fix found that the label file of an unaccepted batch with the same key counted as the
job's. The submission now loads the file, and saves the labels unless it has the job's. That costs one read per repetition.
`test_labels_of_an_unaccepted_batch_do_not_hide_those_of_the_job` fails without it.
