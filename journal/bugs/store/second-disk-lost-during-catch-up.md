# A second disk was lost during a catch-up, and a backup then erased the only copy of results

**Superseded** by [assigned disk identities](../../decisions/assigned-disk-identity.md).

**Found by** an independent test of the operator's tools.

**How it showed.** One store was down while 30 jobs ran and were backed up. The other two lost their disks, the second during
the first one's catch-up. After a deletion and the submission window, a backup succeeded and dropped those jobs.

**Cause.** An empty disk records the history before its catch-up. So the second one saw a majority, and did not
[count the loss](../backup/backup-after-two-lost-disks.md).

**Fix.** A disk's history has `is_refilling` until the store has caught up and lacks no content. An empty holder of a slot
counts a loss if another holder has that flag. Its requests pass the count to both peers, so any two stores show it.

**Rejected.** Using audit events as the proof of a deletion. They expire, and a loss of metadata can lose them.

**Limits.** One lost disk together with an old or corrupt one still leaves no trace.

**Cost.** One field in the history, and one more write of its files per replaced disk.

**Tests.** `MissingContentTest.ALossDuringAnotherDisksCatchUpIsAMajorityLoss` and
`.ALossIsAMajorityLossUntilTheLastReplacementHasAllContent`, which fail without the fix.
