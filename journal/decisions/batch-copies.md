# The speed of a refill, a repair and a merge

## Problem

The [fault check](fault-check.md) aborted in 2 of 5 clusters at a load of 160 on 32 cores. An emptied store, and one with removed segments, were not complete after 150 s.

The repair was slow, and did not hang: its log has about 20,000 repaired objects in 170 s, with some in every 10 s. The disks were tmpfs, so fsyncs were not the cause.
Each object took three requests, five calls on a disk pool and a log line. A store admits six such calls, and each needs two threads to be scheduled. At 117 objects a second,
that limit would mean 25 ms for each of the two local calls. The emptied store's status had no error, so no call had timed out, and its index flushed a table after 30 s. It logged nothing later,
and its data was gone, so a hang is not excluded there. It copied [batches](repeated-backups.md) only of objects up to 16 KiB, and one page of 1,000 names at a time.

## Design

| Change | Gain by itself |
|---|---|
| `read_batch` returns up to 1,024 objects or 4 MiB in one payload, from one disk call that prefetches each segment's extents in order. The receiver hashes a batch in one call and commits it at once. It replaces the scans with content, and also serves the change log | Requests for 50,000 objects of 20 KB: 50,280 to 470 |
| The repair uses it for absent content, with half of the objects from each peer | Requests for 100,000 objects: 300,400 to 775 |
| A comparison applies 16 pages at once, and reads the next ones meanwhile | With the first change, commits for 100,000 objects of 4 KiB: 290 to 62. Not measured alone |
| Larger objects have a window of 128 MiB instead of 32 | None shown |
| A merge copies four pages at once, and asks the successor only about objects above 64 KiB | 0.184 to 0.062 s of simulated time for 3,000 objects at 3 ms |
| A restore bounds bytes, so one large key no longer lowers its page's concurrency | Not measured |

What a batch does not deliver takes the old path, which alone interprets deletions, conflicts, corruption and a full disk. So does everything from a peer that lacks the operation.
A batch starts at 64 KiB and doubles, so that a slow link that fails every few seconds completes some. A copy holds at most 64 MiB. Batch reads get three of the source's six disk calls.
A serving store queues at most 256 objects or 4 MiB per peer for a commit.

| Not built | Why |
|---|---|
| Copying segment files and the index whole | It needs a snapshot at the source, and the comparison with the second peer remains |
| A refill from both peers at once | The receiver is the limit, and a paused peer would delay the other's copy |
| `read_batch` for a merge or a restore | They write through a quorum, in batches already, and a restore reads files |

## Measurements

`store_benchmark refill` and `repair`, with three stores in one process. Old and new ran alternately on 32 shared cores at loads of 85 to 255, so the counts and CPU times
are more reliable than the durations. A refill includes up to 1 s until the peers notice the store, and a repair up to 0.5 s.

| Case | Before, s | After, s | CPU s |
|---|---|---|---|
| Repair, 100,000 of 4 KiB, tmpfs | 30.4, 34.7, 41.0 | 7.5, 6.0, 4.9 | 44 to 5 |
| Refill, the same | 4.0, 7.1, 7.1 | 2.8, 5.4, 3.6 | 5.2 to 4.1 |
| Refill, the same on the disk | 9.0, 13.2, 12.7 | 4.6, 3.8, 2.9 | 8.0 to 4.8 |
| Refill, 50,000 of 20 KB, tmpfs | 8.2, 6.5, 9.1 | 3.4, 2.7, 3.3 | 11 to 4.6 |
| Refill, 24 of 32 MiB, disk | 3.8, 3.0, 3.2 | 2.0, 2.5, 4.4 | 2.0 to 2.3 |
| Repair, 40,000 of 4 KiB, disk, beside 200 jobs/s | 14.0, 13.1, 14.2 | 3.2, 2.8, 7.6 | |
| Those jobs' p50 and p99 in the first 4 s, ms | 29/77, 32/136, 35/169 | 38/134, 28/107, 359/486 | |

The last run shared its disk with two test suites; its latency was not explained. With 1,024 objects per batch on a serving store, the p99 was 239 to 289 ms against 144 to 187, at a load of 250.

At the lowest scheduling priority, the repair of 30,000 objects went from 20.2 to 4.5 s, and a refill of 30,000 of 20 KB from 10.5 to 4.7 s (one run each).
On a real cluster with 100,000 results and clients, at a load of about 100, an emptied store served after 7.9 s although a peer restarted meanwhile. A restore took 13.2 s,
from stopping the nodes to the end of `cluster init` (one run, without a comparison).

## Not reached

The disk wrote 970 MB/s and a core hashes 1,550 MB/s, so 100,000 objects of 4 KiB could take 0.42 s. They take about 40 µs of CPU time each, and 300,000 took 11.6 s with 12.2 s of CPU time:
hardly anything overlaps. RocksDB's point lookups are the largest entry of the profile, 17%, with five per object. Both comparisons and the commits run one after another.
A merge of sorted pages instead of lookups, and a comparison outside the copy lock, are next.

A full store still records names one by one. A merge still reads each object above 16 KiB with a request of its own.

## What went wrong

The first benchmark of the repair ended in 0.45 s, which was [a bug](../bugs/store/segments-lost-while-stopped.md).
