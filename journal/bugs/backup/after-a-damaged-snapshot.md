# Four bugs around a damaged snapshot

**Found by** a tester of the operator's tools, on real processes, after [damaged snapshots became restorable](corrupt-file-refuses-restore.md). Each repeated in 2 of 2 runs, and not without the damage.
The tests are cases of `DamagedRestoreTest`. Those of the fixes failed without them.

## An expiry removed a restorable snapshot

**How it showed.** The newest index had a flipped bit, and the cluster was restored from the snapshot before it. The next backup was neither refused nor reported a loss, and `expire-backup` removed a job's only copy.

**Cause.** The lineage check and the comparison skipped a snapshot with a damaged index, although a restore reads its copy.

**Fix.** Both call `ReadIndexOrCopy`. They use even a copy that may be an earlier snapshot's, since that is the latest state known.

**Tests.** `ASnapshotWithACorruptIndexRefusesTheBackupOfAnEarlierState` and `ASnapshotWithACorruptIndexIsComparedWithTheNext`.

**Open.** Both still skip a snapshot with a damaged page that they need. Loading its remainder, as a restore does, was not tried. `KnownIssueASnapshotWithACorruptPageIsNotCompared` shows it.

## A restore took another snapshot's index

**How it showed.** The operator removed `snapshots/000002`, release 0.5.0 reused the number, and a bit of the new index flipped. The restore said "lacks no object", and a later job was gone.

**Cause.** Release 0.5.0 writes no copy, so the removed snapshot's remained, and nothing compared the two files.

**Fix.** A copy counts as the index only if the damaged file has its content or its SHA-256. Otherwise the refusal and the list of unrestored objects name any changes after the copy's start time.
The later snapshot has no intact index, so its job cannot be restored.

**Cost.** A truncated or unreadable index also reports that possible loss, even if the copy is its own.

**Test.** `TheIndexCopyOfAnotherSnapshotCountsAsALoss`.

## A lost manifest blocked every backup

**How it showed.** After `restore --accept-data-loss` without a tenant's manifest, every backup was refused until that tenant replaced its keys, but `keys generate` failed with `NOT_FOUND`.

**Cause.** The restored record referred to the manifest, which `GetTenant` loads.

**Fix.** The restore removes that generation from the record, marks its keys for collection, and raises `min_generation` above it. It takes the targets whose noise budgets it exhausts from the manifest's entries.

**Cost.** The tenant's next keys do not inherit the lost manifest's parameters. If a target's entries are lost too and the record has no usage of it, its budget is not exhausted.

**Test.** `ACorruptManifestLeavesTheResultsAndNeedsNewKeys`, which has no target.

## A recreated tenant does not find its jobs (open)

**How it showed.** A page of tenant records was lost with its listing, and a store group had been added after the tenants. Two of four recreated tenants got `NOT_FOUND` for intact jobs, which no list named.

**Cause.** The creation chooses a home group among the present ones.

**State.** The restore now says that it lacks the tenant's record "and so its jobs", which is no fix. A fix must give the recreated tenant the groups that have its objects, and was not tried.
