# A failed recovery from set-aside data was not retried

**Found by** a review of [the fix](upgrade-after-lost-cursors.md) that added it. It ran once per start, so after a full disk
acknowledged objects gave `NOT_FOUND` until a restart, while every node reported `serving`.

**Fix.** The store retries every 5 s, and every 60 s after 60 attempts. Tenants are erased between attempts. No replica treats a name
as unused while its object waits for space, or while the set-aside index cannot be opened. A corrupt index needs no retry.

**Rejected.** The first fix stopped waiting for a directory after 60 consecutive I/O errors, about 5 minutes. Its acknowledged objects
then gave `NOT_FOUND`, which is a wrong answer.

**Cost.** While a set-aside index gives I/O errors, a name whose content no store has cannot be read, even if its write was refused.
That can block listings, backups and a spare. The store's status has the error, and it ends with the repair or removal of the directory.

**Tests.** `DiskHistoryTest.SetAsideRecoveryIsRetriedAfterATransientFailure` and
`.AnUnreadableSetAsideDirectoryBlocksNoErasureAndCanBeRemoved` fail without the fix, and also with the limit of 5 minutes.
