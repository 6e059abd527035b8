# A failed recovery from set-aside data was not retried

**Found by** a review of [the fix](bug-upgrade-after-lost-cursors.md) that added it. It ran once per start, so after a full disk
acknowledged objects gave `NOT_FOUND` until a restart, while every node reported `serving`.

**Fix.** The store retries every 5 s, and every 60 s after 60 attempts. Tenants are erased between attempts. No replica treats a name
as unused while its object waits for space, or while the set-aside index cannot be opened. A corrupt index needs no retry.

**Limit.** After 60 consecutive I/O errors, about 5 minutes, names no longer wait for that directory, so that it blocks nothing.
Its objects then give `NOT_FOUND` until a retry succeeds. A full disk has no such limit.

**Tests.** `DiskHistoryTest.SetAsideRecoveryIsRetriedAfterATransientFailure` fails without the fix.
`.AnUnreadableSetAsideDirectoryBlocksNeitherErasureNorUnusedNames` guards against blocking.
