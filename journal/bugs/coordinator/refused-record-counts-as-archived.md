# A metadata recovery took a refused job record for archived

**Found by** an independent test of the recovery fixes.

**How it showed.** Two full stores refused the records of five finished jobs. After `recover-metadata`, the third store lost
its disk, and all five jobs were `NOT_FOUND`.

**Cause.** The reconciliation deleted a job from etcd if two stores had its record's name, which a full store
[records without content](../backup/restore-on-one-store.md).

**Fix.** If the stored record equals the one in etcd, the job stays there until the archiver has repeated the write. Any other
record is later than the one in etcd, which cannot replace it.

**Rejected.** `StatReplicated`, which stays undecided while a store is down, and would delay the takeover for each such job.

**Cost.** One repeated write for each finished job in the recovered metadata.

**Test.** `RecoveryTest.ARestoreKeepsAJobWhoseRecordWasRefused`, which fails without the fix.
