# The store on the runtime

## Problem

A store had a thread per connection and seven of its own, and its handlers blocked on the disk. No
failure could be replayed. A small job made 13 store calls, six of them deletions, and the stores took
a third of its CPU time outside arithmetic.

## Structure

The index and the segments stay synchronous code, which the loop calls on a pool of eight threads. The
interface to the disk is below them: files, directories and an ordered database. So a simulation runs
the real tombstone, extent, salvage and commit logic, and replaces only the kernel and RocksDB. An
interface above the index would have needed a second implementation of exactly the code that matters.

Every write is a list of changes, each with its own outcome. A background client collects its changes
for 5 ms, so the coordinator batches without knowing of it.

## Simulation

A history has 36 faults in three phases: crashes, power loss, pauses, blocked and slow links, wrong
addresses, and slow, failing or full disks on any store; and empty, old, corrupt or removed data on one
store per phase. 2,000 seeds with 396,655 acknowledged writes had no violation, at 10 histories a second.

| Planted mistake | Seeds of 100 that caught it |
|---|---|
| The index is not synchronized | 100 |
| One acknowledgment suffices | 79 |
| Segments are not synchronized | 37 |
| A new segment's directory is not synchronized | 20 |
| A store serves after catching up with one peer | 10 |
| Neither the name nor the slot is checked | 6 |
| Readers skip the digest | 3 |
| Incarnations are not compared | 2 |
| Catch-up skips an object that it cannot copy | 1 |

## Cost per job

Rolling sums at `model-512`, 60,000 a minute, 20 tenants, 4 workers, one group, on a shared machine at
load averages of 25 to 35. Core-ms of the three stores per job, in alternating runs of 4 s:

| Variant | Core-ms | Kept |
|---|---|---|
| Commit as soon as the last one ends | 1.12, 1.18, 1.40 | |
| **8 ms between commits while writes share them** | 0.87, 0.88, 0.89 | Yes |
| Payloads of up to 16 KiB in the index, which saves two synchronizations and the extent rows | 1.21, 1.50, 1.57 | No |
| Both | 0.93, 0.96, 0.98 | No |
| Payloads in the index, and 4 ms | 1.13, 1.16, 1.22 | No |
| In a later series: 8 ms, and 16 ms | 0.80 to 0.85; 0.68 to 0.70 | 16 ms doubles the wait of both writes of a job |

We expected most from payloads in the index. Commits became shorter and so more numerous, and each
costs its wake-ups. For an idle job, the medians were 25, 30 and 31 ms against 25, 31 and 35, which is
within the noise. The profile before the spacing was half kernel, led by context switches and the
disk's doorbell; RocksDB was 16% and the allocator about 9%.

A write that arrives alone never waits: the spacing starts only after a commit that two urgent
requests have shared. The port and the batching were not measured apart.

A payload is received into one buffer, which the payload cache and the responses share. One copy
remains, into the buffer for direct I/O. It was 2% of all samples of `store_benchmark jobs --size
1000000 --rate 100`, client included, so writing from the received buffer was not built.

## Implementation details

A client sends to one more replica when one fails or is slow: after 25 ms plus 1 s per 64 MB, or four
times the recent average latency if that is longer. Later operations try that replica last.

The coordinator's job records and deletions of 5 ms travel as one request. They, and the third copy
of an object of 256 KiB or more, wait up to 50 ms for another write's commit. A write that arrives alone
commits at once. While concurrent writes share commits, a store starts at most one every 8 ms.

Inputs and results below 8 MiB are written with direct I/O where the file system has it. The replica
that clients read first keeps each in memory until its first read, for at most 10 s and 256 MiB in
total. The scrubber also reads with direct I/O, so the page cache is left to keys.

A store has one event loop, up to 8 threads for the disk, 2 for hashing, and RocksDB's.

## Quorums and permissions

| Operation | Needs | Notes |
|---|---|---|
| Write | 2 of 3 fsync | Repeatable with equal content. Inputs, keys and results skip a group that is full or has no quorum. Inputs and results also skip one that has far more of the writer's unfinished writes than another |
| Read by reference | Any copy that verifies | May return a deleted object from a replica that has not seen the deletion |
| Read by name, list | 2 caught-up replicas | A tombstone on either wins |
| Delete a name or range | 2 of 3 fsync | Permanent |

Without a quorum the error is `UNAVAILABLE`, after 10 s plus 1 s per 4 MiB. Such a write may still take effect.

Writes go to all three replicas, except that inputs go to two, because they are deleted within seconds, and a replica
with 16 MiB of pending requests is skipped. Anti-entropy makes the third copy about 5 s later. A client turns to another
replica when one fails or is slow.

A store checks each request's certificate, group and slot, and a client checks the store's name, so one store never
counts twice toward a quorum.

| Role | Writes | Reads | Deletes |
|---|---|---|---|
| Gateway | Inputs, keys, manifests, circuits, plans | Results, manifests, circuits, plans | No |
| Worker | Results | Inputs, keys, manifests, plans | No |
| Coordinator | Job records and its other records | All but inputs, results and keys; lists all | Yes |
| A store of the same group; the operator | No | All | No |
| `cluster restore` | All | Lists all | Yes |

## Rules in 0.5.0

Three stores form a group. A write or deletion needs all that are in sync to fsync, and at least two. New
data skips a group that is full, slow or without a quorum. A node prefers the other groups for 30 s after a failed
write, and for inputs and results also after one that took over 3 s. Their write moves to a healthy group after 11 s, plus
1 s per 4 MiB.

A tenant's circuits, plans, manifests, job records and audit blocks are found by name in its **home group**. When that is
full, the coordinator adds an overflow group to the tenant's record. From then on, the tenant needs both groups.

An object's reference contains its SHA-256, so any one copy that verifies can serve a read. Reads by name need a write's
quorum. A store repairs a corrupt copy from a peer when a read or its scrubber finds it. A full store records only an
object's name, which counts as no copy. A name whose content none of the three has counts as unused. While one store is unreachable,
so does a name that the other two recorded without content after their catch-up, because neither has acknowledged it.

A store appends content to files of 64 MiB, and indexes it in RocksDB. Concurrent writes share one `fdatasync`. A
deletion returns its space within seconds, by removing a file or punching a hole in it. A store rebuilds a corrupt index
from its intact rows and its peers. Each start has a random incarnation number, so a replaced process's acknowledgment does not count.

A decommissioned group is **sealed**: its stores refuse writes, and name a successor. Clients then write to that, and read both until
every object and tombstone is copied. Records keep the old number, which leads to the successor for ever.
