# Repeated backups, restores and refills

All times are from a machine with 32 cores at a load of 45 to 80, and are single runs. Only the pairs that ran on one cluster, one after the other, are comparable.

**Problem.** A backup with almost nothing new took 2.2 s for 10,000 results and 17.3 s for 100,000: longer than the first. It listed every
object with its content, wrote each page again, and then loaded the old and the new snapshot several times for its checks. A refill took 1.9 and 25 s, and a restore 35 s.

## A repeated backup

| Option | Outcome |
|---|---|
| A cursor in the stores' change logs, as the operations review proposed | Not built. A store keeps about 48 MiB of log beyond what its peers need, so a nightly backup of a busy cluster would find its cursor trimmed. A cursor per replica also ends with each replaced disk. And a log shows changes, but not [losses](../bugs/backup/expiry-after-two-lost-disks.md) |
| A persistent Merkle tree in each index | Not built. It is the only constant-time option that sees losses, but it adds work to every commit of the job path and a migration |
| **Digests of name ranges, computed on request** | Chosen. No state, and no cost between backups. The stores still read their index once, without content |

A snapshot records each tenant's jobs in ranges of about 1,000 identifiers (`JobRange`), with the digest of the names, content digests and
tombstones that its pages have. The next backup asks two replicas for theirs, and shares the pages of each equal range. Identifiers follow
time, so new jobs change the last range and a retention period the first.

- The digest is computed from the pages, not taken from a store. So a range that changed during its copy is never shared.
- Tombstones are clipped to the range. Otherwise a merged tombstone that was copied with a neighbor could delete the results of a shared job.
- Bounds are cut to the length of an identifier. A bound at a tombstone's end (`ID\0`) would separate `jobs/ID` from `results/ID/`.
- The checks for missing and lost objects run on the other pages only. A range was complete when it was copied, and refers to nothing outside but plans.
  If that partial check finds anything, or a plan is gone, the backup starts again without sharing. It shares nothing while the stores refuse records or a loss is open.
- A range with fewer than 250 entries is always copied, so that ranges which a retention period has emptied merge.

**Cost.** A backup used to verify and repair every file. It now checks only that a shared range's pages exist. `verify-backup` and
`expire-backup` read everything, and leave a mark that makes the next backup do so too. An expiry never removes anything while a kept snapshot is damaged.

## Restores and refills

Results of one record have about 4 KB, so both were limited by one request, several thread handoffs and one index lookup per object.

- The restore's writes share requests of up to 1 MiB (`is_bulk`), four pages are in flight, and eight threads verify the files. `is_background` already
  had such batches, but they wait 50 ms for another client's commit.
- A store that lacks at least half of a page of names fetches the small objects with scans of 1 MiB, eight at a time, and commits each at once. Whatever
  fails there takes the old path, which keeps all error handling. Asking for content in the first scan was rejected: both followers and every old disk would transfer everything.

## Figures

30,000 results, 230 MB on each store. The disk writes 1 GB/s.

| | Before | After | The command's CPU time |
|---|---|---|---|
| Repeated backup | 4.36 s | 0.47 s | 2.6 to 0.2 s |
| Restore | 12.0 s | 5.3 s | 7.6 to 3.7 s |
| `verify-backup` | 1.1 s | 1.0 s | 1.0 to 1.6 s |
| Refill, on different clusters and with the node's start | 8.2 and 5.6 s | 3.7 and 4.2 s | |

From 12,000 to 120,000 results under load, a repeated backup went from 1.9 to 3.4 s, a store's restart from 1.5 to 0.9 s, and a full restart from 3.4 to 2.9 s.

On an idle cluster with 120,000 results, the first backup took 10.3 s and three repeated ones 0.87, 0.88 and 1.21 s, with at most 0.3 s of the command's CPU time.

**Not reached at first.** A repeated backup was not constant: the stores' digests and the audit log, which was always copied, still grew with the jobs.
A restore and a refill moved 40 to 60 MB/s, a twentieth of the disk's rate; see [batch copies](batch-copies.md). The restore still parses the pages eight times. A listing by
state has [an index](state-index.md).

## A million results

We blamed the audit log, and made it shareable first. That was the wrong guess: at 100,000 results the command's CPU time stayed at 0.31 to 0.34 s, while the stores spent 0.9 to 1.1 s on their digests.

| Change | How | Its own gain at 1,000,000 results |
|---|---|---|
| Ranges of the audit log (`AuditRange`) | About 32 blocks each, of any tenants. They are compared in order and after the last flush, since a block is replaced by a greater name. Their tombstones are not clipped, because the one at a tenant's prefix shows what has expired | None that we could measure: the cold runs below. It saves reading the whole log, which outlives its jobs by years |
| `RangeDigestCache` | Each store keeps the digests that it was asked for, in memory, until a commit changes the range. A backup ends by asking for those that it has copied | 4.4 to 6.2 s, down to 0.8 to 1.1 s |

The cache is the Merkle tree's gain without its migration. It costs a commit one map lookup per change, and only once a backup has run; that was not measured. A restart empties it, so the next backup pays once.
The last request adds about a quarter to the stores' CPU time of a first backup (4.7 to 6.4 s at 100,000, on two clusters).

One tenant, jobs of one record at `model-256`, an idle local cluster, the page cache warm. The machine's load was 50 to 80 for the first two columns, and 115 to 170 for the third. Ranges are of three runs, and the old and new programs alternated.

| Seconds | 10,000 | 100,000 | 1,000,000 |
|---|---|---|---|
| Repeated backup, before both changes | 0.37 to 0.48 | 0.53 to 0.64 | 4.0 to 5.0 |
| Repeated backup | 0.38 to 0.46 | 0.25 to 0.44 | 0.81 to 1.10 |
| The same, as the first after a restart of all stores | 0.38 to 0.56 | 0.38 to 0.72 | 4.4 to 6.2 |
| The stores' CPU time for it, before and after | 0.14, 0.06 | 0.92, 0.08 | 7.6, 0.31 |
| `job list --state failed --limit 10` | 0.07 to 0.08 | 0.07 to 0.08 | 0.08 |
| `job list --state succeeded --limit 10` | 0.10 to 0.13 | 0.10 to 0.13 | 0.15 to 0.17 |
| A store's restart | 0.27 to 0.37 | 0.23 to 0.25 | 0.45 to 0.54 |
| The cluster's restart | 2.1 to 2.9 | 2.6 to 3.1 | 4.6 to 10.3 |
| First backup, one run | 1.2 | 10.8 | 107 |
| Restore, one run | 7.1 | 14.0 | 134 |
| MB of the backup, and of each store | 30, 112 | 290, 531 | 2,890, 4,639 |

After each restore, the listing had the right number of jobs. The slow restarts at a million were not explained. One of three at 100,000 also took 9.2 s, at a load of 82.

**What remains.** A repeated backup sends two requests per 1,000 jobs. A first backup and a restore are bound by the command's CPU time, 59 and 94 µs per job, at 27 and 22 MB/s.
