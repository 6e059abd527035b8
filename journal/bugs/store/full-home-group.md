# HANG-2: adding a store group only postponed the outage of a full one

**Found by** an independent test of the stores.

**How it showed.** Group 0 filled with results, and the operator added a group. Job records and audit blocks still went
to group 0, and used up its reserve at about 650 bytes a job: 10,000 jobs on disks of 64 MiB. Finished jobs then stayed
in etcd, and backups, registrations and key rotations failed beside an almost empty group.

**Cause.** A tenant's circuits, plans, manifests, public keys, job records and audit blocks are found by name, so they
could go only to its `home_group`.

**Fix.** The tenant's record lists `overflow_groups`. Every read and deletion by name covers all of them
(`store/client/home_groups.h`), and a writer adds a group when the listed ones are full.

| Hazard | Decision |
|---|---|
| Old metadata lacks the group, which hides its objects | Nothing is written there before the record's copy in the stores lists it |
| A backup has such objects, but an older record | It copies the records after the jobs and the audit log, as it always did |
| A full store answers `DISK_FULL` before it looks for the name | A write first looks in the other groups for a tombstone or other content |
| A deletion races with the addition of a group | That lookup follows the addition, and a deletion also covers the groups that are added during it |
| One replica of three accepts a refused write, which leaves a single copy | Records leave a group as soon as it refuses results, long before its reserve ends. Reads prefer the later group |
| A backup misses an audit block and its replacement in another group | A block is replaced only within its group. The listing already merges overlapping blocks |
| A record is in two groups | Listings and the restore's recount take each name once |

**Rejected.** Searching every group for every tenant makes each lookup depend on all groups. A pointer in the home group
needs space there. Moving a tenant's objects needs a protocol like that of tenant moves.

**Limits.** The copies of tenants' and shards' records stay in group 0. They replace each other, and
[may use its whole reserve](full-stores-block-tenant-deletion.md), which no other object can. An overflow group is
never removed from a record.

**Cost.** A new field of `TenantRecord`, and a new request from gateways. A tenant that has overflowed needs a quorum of
each of its groups, and pays one lookup per other group for each read and write by name. Others pay nothing.

**Tests.** `test_added_store_group_takes_all_objects_when_the_first_is_full`, which includes a backup and a restore,
`OverflowGroupTest` and `HomeGroupsTest`.
