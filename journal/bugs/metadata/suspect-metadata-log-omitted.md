# A failing etcd and one old metadata disk lost confirmed writes

**Found by** reading the limits of [the port conflict's fix](etcd-port-conflict.md).

**How it showed.** A write was on two members, and the cluster stopped. One of the two came back with an old disk. On the
other, whose disk was intact, etcd kept exiting, in the test because another process had locked its log. After 11 s the
other two restarted without the write, and the intact disk was erased when it rejoined. A log that could not be read for
a moment had the same effect at once.

**Cause.** Seven exits counted as proof of a bad disk, and so as proof that the other two disks were current. Any error
in reading a log counted as a lost log.

**Fix.** A restart never leaves out a log that is more recent than all others. Once a member has failed to start three
times, each stopped peer copies the entries that it lacks from that member's log, as it would from a leader: only if the
logs match at the preceding entry, only if its own log becomes more recent, and without committing any. The failing
member's log then adds nothing, whatever the cause of its failure, and the others restart. A node whose log gives an I/O
error takes no part in a restart for 30 s, as if it were down, and its status has the error.

**Regression.** At first that wait had no limit. An independent test of the fix showed that one unreadable log then kept
the cluster down beside two intact disks, although a corrupt disk needs no operator. After 30 s the log now counts as
corrupt. Such a disk and an old one are two bad disks, which the assumptions exclude, and can lose the last writes.

**Rejected.**

- A longer time before the suspicion only needs a longer fault.
- Classifying etcd's exit. A corrupt database and a lack of memory both end in a panic.
- Waiting for an operator. A corrupt database on the last leader is within the assumptions.
- Comparing the failing member's commit index with the other logs. It misses a disk that lacks only the last write.

**Cost.** The supervisors have a new call, and a copy rewrites the last file of a log. If the failing member's log no
longer reaches back to a peer's, or the difference exceeds 128 MiB, the restart waits for that member or the override.
It also waits 30 s for a disk that returns I/O errors. A corrupt database now
delays a restart by three failed starts instead of seven.

**Tests.** `SupervisorTest.AnEtcdThatKeepsExitingOnAnIntactDiskLosesNoWriteToAnOldDisk`,
`.AnUnreadableLogDoesNotCountAsLost` and `.ALogThatStaysUnreadableDoesNotPreventARestart`.
One expectation of `RestartPlanTest` had demanded the omission, and now forbids it.
