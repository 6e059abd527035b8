# F29 and K5: damage to a backup was missed, or never repaired

**Found by** two testers of the operator's tools (F29), and by reading the journal (K5).

| How it showed | Cause | Fix |
|---|---|---|
| `verify-backup` passed beside a damaged earlier snapshot | It read only the newest | It reads every snapshot's files, each once |
| A backup succeeded, and could not be restored | It shared the previous snapshot's ranges of jobs without reading their files | It shares a range only after reading its pages and results |
| A flipped bit stayed in an earlier snapshot, and every expiry failed | A page was repaired only if the new snapshot had the same page | The next backup [rebuilds the page](../../decisions/page-listings.md) |

One class, `FileVerifier`, now reads the files for a backup, a verification, an expiry and a restore.

**What remains.** A damaged index, or a damaged object that the cluster has deleted since, has no second copy. The message then names the snapshot to remove.

**Cost.** A repeated backup reads the whole previous snapshot from BACKUP, with eight threads, as it already read the keys. It still transfers and lists only what has changed. `verify-backup` also reads the files that only earlier snapshots have.

**Tests.** In `BackupRepairTest`: `AVerificationCoversEverySnapshot`, `ABackupRepairsAPageOfAnEarlierSnapshot`, `ARepairTakesADeletedObjectFromTheDamagedPage` and `ABackupRepairsAnObjectInAPageWithoutAListing`. In `RepeatedBackupTest`:
`AnUnchangedRangeIsSharedOnlyIfItsFilesAreIntact` and `ADamagedResultOfAnUnchangedRangeIsCopiedAgain`. All failed without the fix.

Three tests of `RepeatedBackupTest` had shown that a range is shared by damaging its page and finding the damage afterward, which was K5 itself. They now check whether the page keeps its inode.
