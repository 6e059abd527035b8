# The space of deleted jobs

## Problem

In the first soak a store's directory grew by about 0.6 kB per deleted job, and we blamed tombstones.
Listing the index's files showed that guess to be less than half right. At 15,000 jobs a minute each
flush covered about 26,000 jobs, and added:

| Per job | Release 0.1.0 | Bounded by |
|---|---|---|
| Change log | 610 bytes | 512 MiB, which that soak reached after about 20 minutes |
| Two tombstones, each stored as two whole names | 260 bytes | Nothing |

## What cannot be had

A retry must never make a second job, and identifiers are random. Telling every deleted identifier
from every unused one takes at least 80 bits per job, or fewer with false refusals. So flat space means
refusing some batch that was never submitted. The choice is which ones.

| Option | Verdict |
|---|---|
| Drop tombstones once all three replicas have them | An old disk, or a paused writer, then restores the object. Rejected |
| Drop them after a time | The same, and it depends on clocks. Rejected |
| Remember the last N identifiers | Flat at any rate, but a busy tenant's batch would expire in minutes: N = 100,000 is 3 hours of Severn's hottest tenant at peak. Rejected |
| Consecutive identifiers per client, which merge by themselves | Exact, but each `keylease encrypt` is a new client, and released batches have random ones. Rejected |
| Forget identifiers with their key generation | Refuses nothing new, but does nothing for a tenant that keeps its keys. Rejected |
| **A horizon in etcd; the gaps behind it become tombstones too** | Chosen |

Only the last was built. It removes no tombstone: it adds the ranges between them, and the store's
existing coalescing does the rest. So the stores' format, protocol and arguments about old disks are
unchanged, and released data merges like new data.

The default window is 7 days, so that a batch from Friday can be submitted on Monday. Under it a
30-minute run does not reach the steady state, so `soak` uses 2 minutes. At the default the space levels
off at 47 bytes times the jobs deleted in 7 days: 0.9 GB per store if Severn's peak never ended.

## Why it is safe

- The horizon commits before any range is deleted, and only a leader can commit it. Acceptance checks it
  again, because an upload may have been admitted earlier.
- Merging stops at the first job that is still in etcd. Every job below that has its record on two
  replicas, so a quorum scan sees it.
- A gap holds no job now or later. So it does not matter when a paused leader's deletion arrives.
- The clock proposes the horizon, and any value is safe. It is capped by the newest deleted job, so a
  coordinator whose clock is years ahead still admits new batches.
- A 0.1.0 coordinator does not read the horizon, so it must not lead after a later one has.

A job that is kept behind the horizon separates two ranges. Its deletion then covers its whole result
prefix in every group, which joins them, so no second pass is needed.

Two hazards were found by reasoning, before any run. A store's page can end at an identifier plus a zero
byte, which sorts after the job's record but before its results, so bounds are cut to 32 digits. And
tombstones are keyed by their end: every write just before a merged range would seek across RocksDB's
deletion markers for all the tombstones that it replaced. A one-name tombstone in front stops that seek.
We did not measure the cost without it.

## What each change gains

Three runs of 10 minutes at 15,000 jobs a minute with 10 tenants and 4 workers, at the same time on three
8-core AMD EPYC virtual machines. Each verified and deleted 155,093 jobs. Sizes are of one store's files.

| | Release 0.1.0 | Compression, window of 7 days | And a window of 60 s |
|---|---|---|---|
| Tombstone table after its compaction, at about 104,000 jobs | 27.4 MB | 4.9 MB | 0.8 MB |
| Change log per flush | 15.9 MB | 5.7 MB | 5.7 MB |
| p99 | 0.19 s | 0.17 s | 0.59 s |

The third machine also needed 40% longer for the same arithmetic, so this run cannot say what merging
costs. The soak in results-0.3.0/many-machines.md has it on throughout.

The change log now follows the peers: each reports its cursor, and the log keeps what the slower one
needs plus 32 to 48 MiB. A smaller fixed limit would have been simpler, but a store that was down for a
few minutes would then compare every name. The limit is RocksDB's FIFO size, changed at run time. That
failed at first with "FIFO compaction only supported with max_open_files = -1": RocksDB turns the default
`periodic_compaction_seconds` into a `ttl`, and checks that only when an option changes.

## Released data

`tests/store/released_layout_test.cc` writes the released layout without the product's classes. In a one-off run,
a cluster of the released programs ran six jobs and deleted three. Under the new programs the kept results
were identical, the deleted jobs stayed deleted, and a batch that was never submitted ran. After a merge,
one store got its disk from before the deletions and another was stopped, and nothing returned.

## Descriptors and memory

The sampler counts descriptors by kind, which the first soak had not done.

| What rose | Cause | Change |
|---|---|---|
| A store's sockets and event descriptors | Connection lanes open at a burst or a key transfer, and never closed | They close after 30 s. In the 10-minute runs a store went from a constant 38 sockets to 14 between regenerations |
| A store's files | One per table file, and the log added one per flush until 512 MiB | The trimmed log: about 30 files throughout the soak |
| A gateway's sockets | With idle lanes closing, it still gained one per regeneration. We had suspected only the lanes, but a client also opens more gRPC connections when it has bytes outstanding, and keeps them | The gateway closes idle ones |
| A store's memory | By reading the options, not by a heap profile: write buffers, and a block cache that the scrubber slowly fills | The cache went from 64 to 32 MiB. Not measured by itself |
| A worker's memory | Its key cache. Over the soak the mean resident set rose by 215 MB, and the resident keys by about 170 MB | None: the budgets bound it |

## The soak, repeated

results-0.3.0/many-machines.md has the table. A store's directory averaged 2.93 GB in the first five minutes and in the last
five, over 1.8 million deleted jobs; the first soak had added 0.67 GB over 1.1 million. Its table files
stayed between 54 and 75 MB.

The first search on that cluster found only 33,400 jobs a minute, and we suspected a regression. The
standby's one-core machine had won the election, and was 94% busy. With the other coordinator leading the
search found 85,700. The soak then ran on the same processes, so their memory includes the peaks of the
search's overloaded probes, and a slow rise below those peaks would not show.

One store's resident set stepped from 282 to 459 MB within six minutes and then stayed. Our guess is the
cache of unread payloads, which fills while readers prefer another replica, together with an allocator that
keeps freed memory. We took no heap profile.

## Rules of the watermark

Behind the watermark, a group holds at most two tombstones per job that is kept. A batch from there returns its job
if that exists, and otherwise `DELETED`.

The watermark never passes the tenant's newest deleted job, so a tenant that deletes nothing has none.
It never moves back, also when the window is raised. A window of 0 stops it. A wrong clock on the
coordinator or the client can get a batch refused early, and has no other effect.
