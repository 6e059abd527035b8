# `get_result(inputs=...)` refused a job's own array

**Found by** an independent test that read a ward's jobs on the host with the secret.

**How it showed.** The manual tells such a host to pass the inputs, to place skipped records and to count unknown categories. With an array that failed whenever no record had been skipped:
"encrypted without row labels, so none can be verified". So a program worked only for batches with an invalid record. The release b65e0cf8 has the same check.

**Cause.** A job without an index and without skipped rows has no label commitment, and the reader checked its empty labels against one all the same.

**Fix.** If neither the job nor the inputs have labels, the reader compares the record counts. Labels on one side only are still refused.

**Rejected.** Skipping the check whenever the inputs have no labels would accept an array for a job that skipped rows, and misplace its outputs.

**Test.** `test_inputs_without_row_labels_are_counted_again` in `test_unknown_categories.py` fails without the fix.
