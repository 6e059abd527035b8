# A key cache on the worker's disk

## The problem

A restarted worker, and one that has evicted a key, fetches it from the stores or a peer. Where keys are scarce, the stores' links
[limit the pool](miss-batching.md).

## Decisions

| Question | Options | Choice |
|---|---|---|
| What a file holds | The resident form; a prefix of the stored object | The second. The reader verifies it against the manifest as it does a peer's bytes, so there is no new format and no fsync |
| When it is written | From the transfer's buffer; later, from the resident key | Later. A slow disk then delays no transfer and holds no buffer. A key that is evicted first is not cached |
| The page cache | Use it; drop the pages | Drop them, or the key budget would not be the memory that keys take |
| A slow or failing disk | | A read has 1 s plus its bytes at 25 MB/s. After a failure the cache is unused for 10 s |
| The default | On; off | Off: it needs space that the operator has to grant, and on one machine it competes with the stores' commits |

## Measured

`secure` with 6 tenants and 2 workers at 600 jobs a minute for 10 s from a restart, on a shared machine with one disk. Each round ran the three
columns in turn. Cells are p99 in seconds, and key MB per job over the network.

| Round | No cache | Empty cache | Cache of the previous run |
|---|---|---|---|
| 1 | 1.96; 13.3 | 1.96; 13.1 | 1.08; 12.9 |
| 2 | 1.02; 16.8 | 0.79; 16.7 | 0.89; 12.1 |
| 3 | 0.92; 9.2 | 0.79; 8.0 | 0.63; 1.9 |

The cache saved only 3 to 79% of the bytes. The scheduler did not know what a disk held, so a tenant went to the other worker as often as not.
A worker's hello now lists its files, and a load from the disk counts as a quarter of a fetch.

That alone changed nothing: the hello was often sent before the directory had been read. A worker now reads it before it starts.
Three more rounds, at a load average of 120 to 150:

| Round | No cache | Empty cache | Cache of the previous run |
|---|---|---|---|
| 1 | 3.06; 13.3 | 3.52; 13.1 | 2.68; 0.14 |
| 2 | 2.59; 16.6 | 1.54; 16.6 | 1.59; 0.39 |
| 3 | 1.79; 7.9 | 1.50; 8.8 | 4.50; 2.7 |

So a restart moves 66 to 99% fewer key bytes. Latency shows no gain, since loopback is faster than this shared disk. The scheduler
does not learn of files that are written after the hello. The cache was not measured in `crowded` or on separate machines.
