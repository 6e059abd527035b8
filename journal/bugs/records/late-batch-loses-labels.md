# A late batch was accepted after its identifiers had been deleted (LOSS-6)

**Found by** an independent test of the client, first in three recorded histories under faults.

**How it showed.** A batch waited for longer than the submission window. `job list` deleted its saved identifiers,
`submit` then succeeded, and `job result` gave `NOT_FOUND`.

**Cause.** `LabelStore::RemoveIfExpired` deleted by age. The service refuses an old batch only below its watermark,
which advances only when there are tombstones to merge.

**Fix.** Age is no longer a reason. Identifiers of a job that the service does not have go only when the service
guarantees a refusal: it reports the job as `DELETED`, which it does below the watermark, or the batch's generation is
retired. Making the window exact was rejected, because the client's clock would still decide the deletion.

The same mistake was in `job delete`: for a batch that was not submitted yet it failed with `NOT_FOUND`, but deleted
the identifiers. It now applies the same rule. Generations from before a restore of the cluster do not count as
retired here, because their unknown jobs may return with a newer backup.

**Cost.** The identifiers of an abandoned batch stay until the next key rotation, or until the watermark passes it.
Those from before a restore go only with the watermark.

**Tests.** `ABatchThatIsAcceptedAfterTheWindowHasItsLabels` and `AFailedDeletionKeepsTheLabelsOfAnUnsubmittedBatch` in
`tests/cli/label_retention_test.cc` fail with the programs of 2e55e21. `LabelsExpireWithTheWindowOrTheGeneration`
asserted the bug; it now asserts that an old batch's labels stay until its generation is retired.

## Between two restores

An independent test of the secrets' fixes restored an older backup of the same generation, rotated the keys, ran
`job list` and restored the newer backup. The job was back, and its identifiers were gone. The client had recognized a
restore by `min_generation`, which stays unchanged if the generation was not retired. The tenant's record now also has
`restored_generation`, up to which no generation counts as retired here.
`TheLabelsOfAJobInANewerBackupOutlastAnOlderRestoreAndARotation` in the same file fails without this.
