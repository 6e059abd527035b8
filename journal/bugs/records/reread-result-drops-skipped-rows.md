# A result that was read by job identifier dropped its skipped rows

**Found by** an independent test of the clients.

**How it showed.** `run(..., on_invalid="skip")` gave `[2, nan, 6, 8]`, and `get_job(job_id).get_result()` then gave
`[2, 6, 8]` without an error, so later patients got other patients' scores. Any host without the saved labels did the same.
`job result --no-labels` omits those rows, as its help says, but did not say whether there were any.

**Cause.** The skipped rows are part of the row labels. `run` and `run_many` did not save those, and a result without them
could not tell skipped rows from a mere index.

**Fix.** Every call that skips rows saves its labels. The header of every job with labels has a `skip_tag`: a nonce, and
an HMAC of it and of whether rows were skipped, under the labels' key. A host without the labels
recognizes it, and refuses until it gets the job's input. To the service it is random. `--no-labels` keeps its
documented meaning, reports `omits_skipped_rows`, and is no longer advised for such a job.

**Failed attempt.** The tag was first the last 8 bytes of the label commitment. An independent test of that fix found that
2e55e21 computes the commitment again when it loads a batch or saved labels. A batch with skipped rows that one release
encrypted and the other submitted or read gave `DATA_LOSS`, and their partial batches did not merge. The commitment is again
that of 2e55e21, whose client passes the new field on.

**Rejected.** A plain flag in the job's header would tell the service which batches had invalid records. Refusing `values`
whenever labels are missing would break reading the result of any data frame on a second host.

**Cost.** `run` with skipped rows writes a file to `identifiers/`, which stays until the job is deleted. `JobHeader.skip_tag`
adds 34 bytes to a job with labels. The jobs of earlier releases have no tag, nor do those that an earlier gateway accepts, and
they are read as before.

**Tests.** `test_result_that_is_read_by_job_identifier_keeps_its_skipped_rows` in `test_invalid_records.py`, and
`AHostWithoutTheLabelsReportsThatRowsWereSkipped` in `tests/cli/label_retention_test.cc`.
`SkippedRowsDoNotChangeTheFormOfTheLabelCommitment` in that file fails with the first attempt.

## On a host that has only a target's secret

**Found by** an independent test of the fix above.

**How it showed.** For `[10, nan, 30, 40]`, that host got `[20, 60, 80]` without an error, and `get_result(inputs=...)` refused the
right inputs.

**Cause.** The labels' key was the generation's secret, and a tag that no key verified counted as "none skipped".

**Fix.** If all outputs are switched, a complete batch is bound under one of their targets, which every reader has. That leaves
partial batches, which must merge across hosts, and hosts that encrypt without the target. For those, the tag's nonce states
whether the caller chose to skip invalid rows, and a reader that cannot verify such a tag refuses until it has the saved labels.

**Rejected.** Refusing every tag that cannot be verified would stop the holder from reading any ward's data frames.

**Cost.** The service sees that a job with labels used the option, but not whether it skipped a row. A host that has not been
upgraded cannot verify labels that are bound under a target.

**Tests.** `test_holder_of_a_target_gets_the_skipped_rows` and the next test of `test_key_files.py` fail without the fix.

## Two refusals that this caused

**Found by** an independent test of the fix above.

| How it showed | Cause | Fix |
|---|---|---|
| A target's holder could not read a ward's job with `on_invalid="skip"` that skipped nothing, even with its `identifiers/` | Python saved no labels for a default index | `submit` and `encrypt` save them with that option |
| `--labels` refused the right file after a target was replaced | The encrypting host bound the labels under the deleted target's file | It compares the file's `secret_key_id` with the manifest's, and otherwise acts as a host without the target |

**Cost.** One file per such job, and one `GetTenant` call per client, generation and target.

**Tests.** `test_saved_labels_show_that_no_numbered_row_was_skipped` and the next test of `test_key_files.py` fail without the fixes.
