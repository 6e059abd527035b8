# A deleted tenant's data stayed in set-aside directories, index files and workers' memory

**Found by** a comparison of the documents with each other (the first case), and by the reading of an independent test of
the stores. Each case was then reproduced.

| Where it stayed | Cause | Fix |
|---|---|---|
| `set-aside/`, with keys and results | Nothing read that directory | The store erases the tenant's objects and inputs there, if the directory's history has this cluster's identifier |
| The index's logs and tables, for objects of up to 2 KiB: small circuits and plans, job records | RocksDB keeps a deleted row until a compaction happens to cover it | The store flushes the index and compacts the tenant's range |
| Workers' caches of plans, manifests and encoded constants | Only keys were dropped | The worker drops those too, when it gets the minimum generation that means a deletion |

A store derives the deleted tenants from its tombstones, at each start and after each such deletion. So the erasure
survives a crash, reaches a store that was down, and covers the tenants that an earlier release deleted. A row of the
index records each finished compaction. In set-aside data the content is erased before its index entry, so that an
interruption leaves no content without a name. The first version stopped there, and a real cluster kept 96 KiB: content
that had been deleted just before the stop, and not freed yet. That is now freed too, unless a damaged index may name it.

A spare has no tombstones. It polls the other stores anyway, and those of its confirmed history now name their deleted
tenants in the response.

**A cluster that an earlier release created** has no identifier, and the first fix left its set-aside data alone. A store now
looks for one of two proofs, at its start and after each deletion of a tenant, and records it in that directory's history:

- Its group has an audit block, job record or result with the same name and digest. It tries each tenant's first and last.
  Circuits, plans and keys prove nothing, because a tenant can send the same ones to two clusters.
- A restore record in group 0 names that history. That also covers a group with nothing but keys, unless an earlier release
  made the backup.

**What is not erased from set-aside data, and why.**

- Anything of another cluster, where the same identifier is another tenant.
- Deleted jobs and retired keys. The merging of tombstones covers every job identifier that the current history does not
  know, and a restore may retire the keys. A store cannot tell those tombstones from a deletion that a hospital asked for,
  and applying them would erase exactly the jobs that the restore lost, for which the directory is kept.
- Directories on metadata nodes, which hold no key, circuit or result.

**Rejected.** Keeping circuits out of the index leaves those that are stored already, and the job records. A new identifier
for an upgraded cluster, or one derived from its authority, is on no disk from before the upgrade. One derived from its addresses
is the same for a cluster that was rebuilt there.

**Limits.** The compaction waits while its output might not fit. `quarantine/` is not reached. Freed memory and disk
blocks are not overwritten.

**Cost.** One flush and one compaction of the tenant's range per store and deleted tenant. A store with set-aside data of
its cluster opens that index at each start, if any tenant was ever deleted. Without an identifier, it reads each index for which it
has no proof yet. A worker records the digests that each tenant
has used, and reads a shared plan again after the deletion of one of its users.

**Tests.** `DiskHistoryTest.ASpareErasesADeletedTenantOnlyFromSetAsideDataOfItsCluster`,
`TenantErasureTest` and `CatalogTest.ADeletedTenantsPlansAndConstantsAreFreed`. For a cluster without an
identifier, `TenantErasureTest.ASharedObjectIdentifies...`, `DiskHistoryTest.ARestoreRecordIdentifies...` and
`test_disks_of_an_earlier_release_are_set_aside_after_a_restore`.

**Closed later.** Such a directory with neither proof looks exactly like one of another cluster, so the operator now
[claims or removes it](../../decisions/assigned-disk-identity.md).

On a full disk, small objects stay in the write-ahead log and the tables, although no request can read them, until the compaction fits:
`FullDiskTest.KnownIssueADeletedTenantsSmallObjectsLeaveAFullIndex`. Only a flush removes that log. It gives up the
[space that later deletions need](../store/index-flush-without-a-free-byte.md), and after a failed one RocksDB refuses every write. Overwriting
the content in place would break the files' checksums.
