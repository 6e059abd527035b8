# A refused request overwrote the identifiers of its key's accepted job (LOSS-7)

**Found by** an independent test of the client.

**How it showed.** Two files were encrypted with one idempotency key. The first was accepted and the second refused,
and `job result` for the first gave `DATA_LOSS`.

**Cause.** Both batches have one job identifier, and `LabelStore::Save` replaced `identifiers/JOB` whatever it held.

**Fix.** For a keyed job, the first batch creates `identifiers/JOB` without replacing anything. Each other batch gets a
file in `identifiers/alternatives/`, named by job, generation and label commitment. The accepted job's header selects
its file. Deleting the job removes all of them, and each expires with its own generation. Naming every file so was
rejected, because each deletion would have to list the whole directory.

Two more cases of the kind were fixed. A job without labels failed with `DATA_LOSS` on the labels of another batch with
its key. A refused `run` removed the labels of an unsubmitted batch with its key.

**Cost.** The labels of a refused keyed request stay until the job is deleted or the generation is retired. The file
format is unchanged.

**Tests.** `TheAcceptedBatchOfAnIdempotencyKeyHasItsLabels`, `ABatchWithoutLabelsIgnoresThoseOfAnotherWithItsKey` and
`ARefusedRunKeepsTheLabelsOfABatchWithItsKey` in `tests/cli/label_retention_test.cc` fail with the programs of 2e55e21.
