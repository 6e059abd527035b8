# No spare replaces a store whose disk hangs (the stores' part of F54)

**Found by** a tester of the storage (promise G7).

**How it showed.** After ten times `spare_timeout_s`, the spare was idle, and the loss of one more machine stopped the cluster. A store with a failed disk was replaced, because it closes and then responds with errors.

**Cause.** The timeout started only when the peers' polls failed, and a poll does not use the disk.

**Fix.** The response says whether a write has been waiting for over 5 s, and the peers count that time too. Each finished write restarts the timeout, so a slow disk is not replaced.
The store still responds, because its data may be readable, and a restarted peer may need it.

**Cost.** None on the job path. Both peers must run this release.

**Test.** `SpareTest.SpareReplacesAStoreWhoseDiskHangsButNotASlowOne` failed without the fix.
