# W3: `merge` joined 4 rows with 3

**Found by** a data scientist's trial.

**How it showed.** One input had 4 rows, of which one was skipped, and the other had 3. `run` refused them. `EncryptedBatch.merge` added one patient's
weight to another's age.

**Cause.** `merge` compared counts of *records*, and `run` counts of *rows*. Skipped rows are covered by the labels' HMAC, but a batch
from an array without skipped rows has no labels, and took those of the other.

**Options.**

| Option | Verdict |
|---|---|
| Refuse every merge of a labelled with an unlabelled batch | Breaks a frame beside an array, which `run` accepts |
| Bind labels to every partial batch | Hosts with different label keys could no longer merge arrays |
| Read the skip tag | Needs the label key, which a relay that merges lacks |
| Record the count of skipped rows in the batch file | Chosen |

`CheckSameRowCount` now serves `run`, skipping and `merge`. With equal counts of rows and records, either all batches have skipped rows, and their HMACs
compare which, or none has. An older file that may have skipped rows merges only with labelled batches.

**Cost.** The file of a partial batch shows how many rows were skipped. The service does not get that block.

Merging two tenants' batches used to report "different keys, of generations 1 and 1". It now names the tenants as the cause.

**Tests.** `test_merge_refuses_the_rows_that_run_refuses`, which failed before, and `LabelTest.AnOlderBatchThatMayHaveSkippedRowsMergesOnlyWithLabelledOnes`.
