# Where a store keeps content

## Problem

At the design load a group takes 5,000 inputs a second. Each is read once and deleted about 2 s
later, so the disk must give the space back as fast as it is written. The plan was to keep objects in
RocksDB. We doubted that a log-structured merge tree suits data that dies this young, and measured.

## Options

`store_benchmark LAYOUT --size 131072 --rate 2000 --seconds 4`: 32 threads write and sync an object
and read it back, and a range deletion follows 1 to 2 s later. Three alternating rounds on a shared
32-vCPU machine at load averages of 48 to 135. A layout that falls behind the offered rate shows the
backlog in its latency. All four remain in `bench/store/layout_benchmark.cc`.

| Layout | Objects/s | p50 ms | p99 ms | Core-µs per object | Disk bytes per byte | MB left 3 s after the last deletion |
|---|---|---|---|---|---|---|
| RocksDB values | 936–1,041 | 778–1,013 | 1,921–2,117 | 940–988 | 2.2–2.4 | 469–490 |
| RocksDB blob files | 990–1,088 | 902–1,210 | 1,826–1,994 | 950–1,042 | 1.8–1.9 | 386 |
| One file per object, no index | 743–1,128 | 505–1,068 | 1,745–2,520 | 3,161–10,786 | 1.0 | 0 |
| **Segment files, RocksDB index** | 1,926–1,998 | 2.8–4.5 | 33–140 | 693–784 | 1.01 | 35, of which 34 are the reserve file |

RocksDB writes each byte to its log and again at the flush, also with blob files, and frees it only at
a compaction. We tried one setting of each (six write buffers of 128 MiB); more tuning would not
remove the second write. A file per object writes once, but pays for an inode and two syncs each time.

Segments write once and share a sync. Nothing is ever compacted: extents are aligned to 4 KiB, and a
deleted one becomes a hole. The price is 2 KiB per object on average, which is why content up to that
size stays in the index, and a second `fdatasync` per commit. Inputs have segments of their own, so
most of those files are simply removed.

## No checksum at rest

We planned a cheap checksum on write and read. It turned out to have no job: every reader verifies
SHA-256 anyway and reports a bad copy, and the scrubber can afford SHA-256 at its rate. Since 0.2.0
that holds for every read from a disk; see "After 0.1.0" in data-path.md, also for direct I/O.

## The index's CPU time

The first version used RocksDB's `WriteBatchWithIndex`, so that the changes of a commit see each
other. In `store_benchmark jobs --size 70000 --rate 1500`, RocksDB was 26% of all CPU samples, and
the largest entries were that class's comparator, on commits with thousands of deletions. Three
changes went in together: two `std::map` overlays in its place, one log entry per commit instead of
one per change, and a table of fingerprints so that anti-entropy skips the changes it has just made
itself. RocksDB fell to 6%. We did not time them separately.

The total moved less than the profile suggests: 3,697, 3,642 and 3,116 core-µs per job before, and
3,594, 3,223 and 3,423 after, alternating at 1,000 jobs/s. That is within this machine's noise.

## Not reached

The design load of 5,000 jobs/s on one group was not shown. Here the three replicas share one disk
that wrote 443 MB/s with `dd`, and that load needs over 1 GB/s. The highest rate tried was 2,000
jobs/s with 128 KiB inputs, which the first version did not sustain; 1,500 with 70 KB inputs ran at
1,412 to 1,497.

## Limits

| Limit | Value |
|---|---|
| Object | 512 MiB; a store holds it in memory while receiving it |
| Name | 1,024 bytes |
| List | 1,000 objects per call, with the content of those up to 16 KiB |
| Change log | What a peer has not yet applied, plus up to 48 MiB; 512 MiB in all. A peer that is further behind compares every name |
| The index | A 32 MiB cache, 80 MiB of write buffers, 256 open files and 128 MiB of write-ahead log |

## The data directory

| Path in the data directory | Content |
|---|---|
| `replica.json` | Format version, group and their checksum. Rewritten if corrupt |
| `membership` | The group's latest membership with a checksum, once it has changed |
| `index/` | RocksDB, compressed: names, tombstones, content of at most 2 KiB, the change log and the position in each peer's log |
| `segments/` | Larger content, appended to files of 64 MiB. An object of 8 MiB or more has its own file |
| `reserve`, `startup-reserve` | Up to 32 MiB each, freed if another program fills the disk, so that deletions and restarts still work |
| `probe` | Written every 2 s to test the disk |

Content is written once and never moved. The writes that arrive during one commit share the next:
one `fdatasync` per segment, then one for the index. About 1.5 s after a deletion its space is
returned, by removing the segment file or punching a hole in it. On a file system without holes,
space returns only with whole files.

An object has at most 512 MiB, which a store holds in memory while receiving it. The change log has at most 512 MiB;
a peer that is further behind compares every name.
