# A bad sector that is slow to report kept three metadata nodes down

**Found by** a tester of [the fix for stalled disks](stalled-disk-counts-as-empty.md), which introduced it (promise G7). Nothing was lost.

**How it showed.** After a power loss, a device needed 7 s to return `EIO` for one block of the log. The cluster was still down after 180 s; 0.5.0 served after 51 s.

**Cause.** The supervisor abandons a read after 5 s. Its later error was dropped, and the timeout restarted the 30 s.

**Fix.** The reading thread records each result, abandoned or not. A log is corrupt once completed reads have reported only damage for 30 s. A timeout counts neither way, so a disk that only hangs still never loses its log.

**Test.** `SupervisorTest.ALogWhoseReadErrorsTakeLongDoesNotPreventARestart`.
