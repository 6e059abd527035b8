# The cost of waking the coordinator's loop

## Problem

On separate machines the scheduler's loop was 69% busy at 130,000 `full-size` jobs a minute, and 87 to 93% at 240,000 ([time-breakdown.md](time-breakdown.md)). That is 320 and 225 µs per job, against 83 at 600,000 `tiny`
jobs on one machine. `thousand` had it at 86% at 459,000. The targets are 400,000 and 1,000,000.

## Profile

The mix of `full-size` at `model-512`, with 40 tenants, 20 workers and 8 gateways, at 100,000 a minute. One run of 6,424 samples with call graphs, at a load average of about 60.

| Part, with its callees | Share of the loop |
|---|---|
| Writing to sockets, with TLS. Half of it is the kernel's delivery and waking the receiver | 21% |
| Reading them; waiting for them | 14%; 6% |
| The shard: admission and outcome | 18% |
| Commits and archival | 9% |
| The scheduler: `Advance` and reports | 10% |
| `memmove` and `memcmp`, within the others. No caller has more than 1.1% in lookups | 7% |

With 34 peers and four jobs a millisecond, no two messages share a system call, and each finds cold caches.

**Wrong guess:** that the scheduler's string keys, or its work per worker and key, were the cost. In `bench simulate`, which calls `Advance` after every event, the whole scheduler took about 14 µs per job of `thousand`, and about 33 in a saturated
`full-size` with merging.

## Options

`keylease bench run --scenario tiny --rate 240000 --workers 20 --gateways 8 --warmup 2 --duration 4 --no-pinning`, three times each in turn on 32 idle EPYC vCPUs. A prototype spaced the wake-ups by a token bucket.

| Variant | Loop busy | Coordinators, core-µs per job | p50, ms |
|---|---|---|---|
| Before | 0.69; 0.68; 0.68 | 189; 181; 190 | 39; 40; 45 |
| A queue of posted callbacks, without Asio's poll between two of them | 0.71; 0.72; 0.69 | 191; 198; 191 | 39; 39; 38 |
| That, and a wake-up at most every 2 ms | 0.57; 0.62; 0.58 | 162; 172; 164 | 40; 43; 39 |
| That queue, and all accepted connections on three I/O threads | 0.47; 0.46; 0.42 | 275; 274; 257 | 40; 38; 36 |
| All of these, with one I/O thread that wakes every 1 ms | **0.37; 0.32; 0.30** | 191; 177; 162 | 45; 43; 40 |

The queue gains nothing, and was dropped. I/O threads alone cost 45% more in total, because each message then wakes two threads, and the spacing takes that back.

## Decision

- The scheduler's process puts every accepted connection on its I/O threads. Before, one shard kept its first 128 on the loop.
- A coordinator's loop that has been over 25% busy for 0.5 s wakes at most every 2 ms, and its I/O threads every 1 ms, until it falls below 15%. The scheduler keeps 15 ms of work outstanding on a worker, which covers that.
  The token bucket was rejected: one client that waits for each job causes more than 500 wake-ups a second, and would be delayed at each step.
- Another shard reuses the scheduler's decision on an admission for 16 further jobs within 2 s, unless it has had a refusal in the last 2 s. It was reused for 50 ms only, in which few of 1,600 plans have a second job. So most jobs of `thousand` cost
  another call and a round trip. A plan can now exceed its share by those 16 jobs, once.

## Measurements

75698cdf and its parent ran the command above alternately, three times each on the same kind of machine. At 600,000 they had 10 workers and 3 gateways, and at 1,200 the scenario's with 4 tenants. No job was wrong, failed or refused.

| Jobs a minute | | Loop busy | Coordinators, core-µs per job | p50, ms |
|---|---|---|---|---|
| 1,200 | Before | 0.04 to 0.05 | 4,070 to 4,520 | 10.1 to 11.6 |
| | After | 0.03 | 4,870 to 5,170 | 9.8 to 10.8 |
| 240,000 | Before | 0.67 to 0.71 | 186 to 196 | 37.5 to 38.1 |
| | After | **0.32 to 0.33** | 192 to 195 | 42.2 to 43.3 |
| 600,000 | Before | 0.87 to 0.90 | 97 to 99 | 52 to 55 |
| | After | **0.60 to 0.63** | 110 to 115 | 54 to 58 |

**The costs** are up to 5 ms of latency under load, and up to 16% more CPU time in the coordinators. These runs had one shard, so the gain from reusing decisions is not measured.

## Spacing the other roles

The same prototype in every role, with `--rate 600000 --workers 10 --gateways 3`. Core-µs per job, as medians, with the workers' arithmetic.

| Interval | Shard | Gateways | Stores | Workers | Sum with etcd | p50, ms |
|---|---|---|---|---|---|---|
| None | 96 | 296 | 177 | 518 | 1,124 to 1,183 | 49 to 64 |
| 1 ms | 95 | 297 | 176 | 518 | 1,126 to 1,156 | 52 to 60 |
| 2.5 ms | 84 | 273 | 152 | 448 | 937 to 1,080 | 58 to 65 |

That would save a tenth, and still miss 0.7 core-ms. It is off: a transfer of keys or of a secure job takes a wake-up per megabyte or less, so it would help only insecure parameters.
The rest is as in [packs.md](packs.md#what-stands-in-the-way-of-07-core-ms). New profiles had a worker at 20% in glibc's allocator and 6% in verifying its plan, and a gateway at 30% in gRPC's polling threads.

## Further copies for the busiest tenant

They do not help, because the pool is saturated and a copy adds no core. `keylease bench simulate --scenario full-size --rate 240000 --round-trip 0.003 --compute-factor 2.2`, with one seed, had the workers computing all the time.

| `replication_threshold` | p99 | Refused jobs |
|---|---|---|
| 0.1, which copies twenty times as readily | 9.3 s | 8,365 |
| 2, the default | 5.7 s | 2,518 |
| 8 | 5.4 s | 608 |

At 300,000 the first two refused 76,557 and 58,547.

## What stands in the way

With 1,000 stub workers and four shards (`coordinator_benchmark 4 3000 1000 8 1 1 64 300000`, once, on a busy machine), protobuf takes a third of the remaining loop: parsing, copying into tasks, serializing and freeing. The hand-overs between a stream's tasks take a fifth, and the scheduler's decisions a quarter. No function exceeds 5%.
Parsing and serializing on the I/O threads would be the next step. `thousand` itself did not finish a run on the one busy machine.
