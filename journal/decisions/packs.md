# Packs and archive blocks, against shared requests

Packs and archive blocks were **not built**. A design that moves no stored object cut a `tiny` job's cost by 16%, and they could save at most 11% more.

## Problem

A `tiny` job (3.5 kB in, 4.5 kB out) should cost 0.7 core-ms outside its arithmetic. It cost 1.4 with it. Each result was three requests, and on each replica a write, a deletion and two tombstones.

The plan was that a gateway writes each flush's results below 64 KiB as one **pack**, that the shard later has the undeleted ones copied out, and that it archives records and deletions as one **block** per tenant and interval.
A prototype without gRPC, validation and key leases had taken the stores from 450 to 140 core-µs per job that way, and the whole job from 1.03 to 0.65 core-ms at 180,000 a minute. With every result kept it reached 901,000 a minute instead of 998,000.

## Where the time went

`perf record --call-graph dwarf` on every server during `keylease bench run --scenario tiny --rate 240000 --no-pinning`, for 6 s, on 32 Xeon vCPUs at a load average near 100. One run each, so only the shares mean much.
They are percentages of the role's samples, with callees. `--keep-results` gives the second column.

| Role, core-µs per job | Function | Deleted | Kept |
|---|---|---|---|
| Stores: 343 deleted, 276 kept | The commit | 47 | 43 |
| | of it, seeks for a neighboring tombstone | 13 | 4 |
| | of it, RocksDB's write, with its log | 15 | 17 |
| | of it, lookups of names | 8 | 9 |
| | of it, writing the content | 3 | 6 |
| | Anti-entropy, which finds that it has each change of its peers' logs | 13 | 4 |
| | RocksDB's flushes | 4 | 5 |
| | The loop: TLS, sockets and requests | 30 | Not divided |
| Workers: 440 to 476 | The stages, with binding the keys | 22 | Alike |
| | of it, comparing each key's header by reflection | 8 | |
| | Parsing, checking the plan, serializing and hashing, on the compute thread | 14 | |
| | Sending: three copies of the result, one to the gateway, and two reports | 13 | |
| | Starting a task, and its leases | 11 | |
| | The store client | 5 | |
| | glibc's allocator, within the others | 16 | |
| Gateways: 215 to 229 | The submission's handler; gRPC's polling; its writes; TLS writes to nodes | 17; 14; 8; 9 | Alike |
| Coordinators: 102 deleted, 113 kept | Sending; the outcome; the admission; the scheduler; the commit | 12; 11; 7; 9; 9 | 9; 11; 6; 11; 6 |
| | Archival | 5 | 10 |
| etcd: 120 | 50 transactions a second, whatever the rate | | |

**Wrong guess:** that the stores' cost is the number of objects, which only packs remove. A quarter of it was two needless kinds of seek. And a kept result is cheaper than a deleted one.

## What was built

| Change | Why it was slow |
|---|---|
| A commit remembers each seek for a tombstone, with the gap that it has found | New identifiers lie after their tenant's last tombstone, so one seek answers for most of a commit |
| The fingerprints of a replica's recent changes are in buckets of eight | By calculation, the direct-mapped table had lost a fifth of them before anti-entropy asked, 5 s later. Each loss cost an iterator and a seek |
| A worker sends at most one request per 5 ms and group with results of up to 64 KiB. A lone result does not wait | Each result was three calls with their tasks, timers and system calls |
| A key's header is compared by its serialization | `MessageDifferencer` ran for each key of each task |

Each result stays an object of its own, so listings, retention, quotas, deletions, full disks, backups and restores are unchanged, and no new protocol needs a model. One hazard of packs applies: the shared request is a copy, and
the stores trust a digest. `WriteBatch` compares that copy with the original after the write, and the worker then verifies the original. That also closes the same gap for the archive's records and a restore's objects.

## Measurements

`keylease bench run --scenario tiny --rate 600000 --warmup 5 --duration 5 --gateways 3 --workers 10 --no-pinning`, with one store group, three times each in turn on 32 idle EPYC vCPUs. Core-µs per job, as medians with the stores' and
workers' ranges. The workers' include their arithmetic. Every run completed the rate, without a wrong result.

[The bound](../prototypes/packs-upper-bound.patch) stores each shared request as one object, deletes no result, and archives nothing. It has no collection, no blocks and no cost in the gateways, so real packs would be dearer.
About 450 of its 100,000 jobs failed, probably those whose gateway had to read the result from the stores.

| Results | Design | Shard | etcd | Gateways | Stores | Workers | Sum | p99, ms |
|---|---|---|---|---|---|---|---|---|
| Deleted | Before | 93 | 63 | 280 | 352 (349 to 352) | 627 (626 to 642) | 1,415 | 123 to 136 |
| | Without the shared requests | 95 | 62 | 288 | 281 (272 to 283) | 573 (559 to 583) | 1,299 | 89 to 111 |
| | **Built** | 94 | 60 | 283 | 234 (229 to 235) | 514 (511 to 520) | **1,185** | 82 to 95 |
| | Bound of packs and blocks | 93 | 61 | 286 | 91 (89 to 96) | 521 (509 to 538) | 1,052 | 60 to 63 |
| Kept | Before | 97 | 59 | 285 | 249 (249 to 254) | 643 (624 to 645) | 1,333 | 71 to 79 |
| | **Built** | 98 | 59 | 291 | 194 (178 to 205) | 516 (487 to 526) | **1,158** | 59 to 81 |
| | Bound of blocks, and jemalloc in the workers | 91 | 58 | 278 | 131 (129 to 138) | 459 (444 to 482) | 1,017 | 56 to 61 |

More groups or more workers make each shared request smaller, so they gain less. That was not measured.

## Decision

Packs and blocks could save at most 143 µs more where results are deleted within seconds. Where they are kept, blocks could save 70, and packs would add a read and a second write. Neither reaches the target, because the workers and gateways
now take two thirds. Packs also do nothing for a result above 64 KiB, and the mean result under secure parameters has 100 kB.

Against that stand the hazards that a review of the design found, each of which needs a mechanism: a corrupt copy during collection, inputs that outlive their pack, full stores that block a tenant's deletion because another's result
cannot be copied, results that move during a backup, deleted results that stay in a block, and audit events that must outlive their tenant's blocks.

Without blocks there are no durable filters, so an identifier from an idempotency key or from the future still costs one read of two stores. Such a job stores its input and commits twice anyway.

The workers keep glibc's allocator, although jemalloc saved about 57 µs: their resident set must follow their budgets. A larger thread cache (`glibc.malloc.tcache_count=256`, with `mxfast=0`) gave 340 and 362 µs against 369 and 357, which is noise.

## What stands in the way of 0.7 core-ms

The target is **missed**. About 1.07 core-ms remain outside the stages, against a floor of 0.13 for this design's bytes and messages. No function of ours has more than a few percent of any role.

| Role | Core-µs | What it would take |
|---|---|---|
| Workers | 400 | A task crosses two threads, has five messages, and is parsed, leased and verified by itself. Jobs would have to share a task, as merged ones do |
| Gateways | 283 | A coroutine chain and protobuf messages per call, over gRPC |
| Stores | 234 | Packs, for 143 at most |
| Shard and etcd | 154 | Hand-written encodings ([flat-shard.md](flat-shard.md)) |

## A store's memory

It had risen from 53 to 119 MB in a soak of ten minutes and 40,000 jobs. It levels off. `tiny` ran at 50,000 jobs a minute for 30 minutes, and deleted all 1.5 million results. The three stores' anonymous memory, sampled each minute:

| Minute | 1 | 2 to 5 | 6 to 15 | 16 to 30 |
|---|---|---|---|---|
| MB | 86 to 93 | 110 to 141 | 118 to 193 | 122 to 165 |

RocksDB's write buffers and its block cache of 32 MiB are the likely contents; no heap profile was taken. With 12,000 and 120,000 kept results, a store had 55 and 110 MB.

## The release

b65e0cf8 and 4bedd25b ran `tiny` alternately, three times each, for 4 + 10 s on 32 EPYC vCPUs. Core-ms are medians.

| Jobs a minute | p50, ms | Coordinator | Gateway | Metadata | Store | Worker | The loop's busy share |
|---|---|---|---|---|---|---|---|
| 120,000, b65e0cf8 | 77; 72; 69 | 0.32 | 0.51 | 0.25 | 0.78 | 0.91 | |
| 120,000 | 38; 38; 38 | 0.24 | 0.43 | 0.25 | 0.50 | 0.70 | |
| 600,000 | 63; 63; 65 | 0.10 | 0.27 | 0.07 | 0.29 | 0.44 | 0.58 |
| 800,000 | 93; 148; 106 | 0.09 | 0.23 | 0.05 | 0.36 | 0.39 | 0.74 |

The second run at 800,000 missed the limit, while its driver lagged by 0.73 s. Idle, p50 fell from 16.6, 14.0 and 13.8 ms to 8.8, 9.3 and 8.9.
