# HANG-14, the remaining case: a metadata disk from before a restore by 2e55e21

**Found by** reading, during [the fix for disks with a recorded history](metadata-disk-of-another-history.md).

**How it showed.** 2e55e21 restored a cluster. At the first start of the new programs, one metadata node had its disk from
before that restore. All three stayed `recovering`, although two disks were current.

**Cause.** 2e55e21 derived etcd's identifiers from the addresses, so the old log has the same ones as the current logs.
The restart ranked all three by term and index. The cluster gets a history only at its first quorum.

**Fix.** While no log has a recorded history, each supervisor compares the logs in pairs before it plans a restart. Two
logs are of different histories if the last eight entries that both have committed differ, or if the more recent one ends
before the other's commit index. A log that contradicts two agreeing ones is set aside.

**Limits.** If the most recent log begins after both others end, it may be foreign, or the only current one beside an
old disk and a lagging member. Nothing in the logs decides that, so the nodes wait and name each log's term and index.
They also wait if an override may explain a contradiction. A log that ends before both others begin, in an earlier term,
counts as old: it harms nothing, but is erased instead of set aside.

**Cost.** At the first start after an upgrade, each node reads the logs six more times.

**Tests.** `test_an_upgrade_sets_aside_a_metadata_disk_from_before_a_restore`, which gets no quorum without the comparison,
and `LogComparisonTest`. `tests/compatibility/restored/2e55e21-data.tar.xz` has the data directories that 2e55e21 wrote
when it restored the backup of its own archive.
