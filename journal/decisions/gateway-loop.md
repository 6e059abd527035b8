# A gateway's cores

## Problem

A gateway has one event loop. At 0.46 core-ms per `tiny` job on that loop, it stopped at about 130,000 jobs a minute, whatever its machine's cores. The plan was a loop per core.

## Profiles

`keylease bench run --scenario tiny --warmup 4 --duration 9 --no-pinning`, one run per row, on 32 vCPUs at a load average of 50 to 80. These figures are weak, and the rows have different
rates, which alone changes the cost.

| Code | Completed a minute | Gateways | Core-µs per job | On the loop | Largest parts |
|---|---|---|---|---|---|
| Inputs stored | 49,000 | 2 | 664 | 89% | glibc's allocator 27%, the kernel 17% |
| [Held inputs](held-inputs.md) and jemalloc | 117,000 | 2 | 404 | 78% | The kernel 40%, mostly wake-ups |
| The same | 251,000 | 2 | 214 | 70% | The kernel 31%, gRPC 9%, jemalloc 6% |
| The same | 291,000 | **1** | 136 | 74% | No function of ours above 1% |

The cost follows the number of messages, not of jobs. The busier one loop is, the more jobs share each write to the coordinator, a worker and a client. In the last row the loop was half
idle, which suggests about 600,000 jobs a minute. On an idle machine, below, two gateways took
264 µs per job at that rate together, so expect nearer 400,000 of one.

## On an idle machine

Three alternating runs of `keylease bench run --scenario tiny --drain-timeout 1` on 32 EPYC vCPUs, with 1 to 4 s of warm-up and 5 to 12 s measured. No result was wrong. "Before" is 75a9e741. "After"
has the flat shard, windows, held inputs and the changes below, so the gains are of all of them together.

| Offered a minute | | Completed | p50, ms | p99, ms | Core-µs: shard | etcd | Gateways | Stores | Workers | Driver |
|---|---|---|---|---|---|---|---|---|---|---|
| 600 | Before | All | 14.0 to 17.2 | 26 to 47 | | | | | | |
| | After | All | 11.8 to 13.3 | 28 to 56 | | | | | | |
| 120,000 | Before | All | 69 to 72 | 106 to 114 | 295 | 253 | 524 | 658 | 548 | 476 |
| | After | All | 27 to 29 | 41 to 45 | 235 | 239 | 421 | 482 | 758 | 559 |
| 600,000 | Before | 167,000 to 177,000 | | | 221 | 134 | 772 | 698 | 470 | 769 |
| | After | All | 80 to 84 | 203 to 231 | 93 | 67 | 264 | 403 | 508 | 508 |
| 900,000 | After | 496,000 to 659,000 | | | 94 | 54 | 226 | 437 | 439 | 497 |
| 2,400,000 | After | 465,000 to 507,000 | | | | | | | | |

Costs are medians, and the workers' include their arithmetic. The host withheld much CPU time from the run that completed 496,000.

| Target | Result |
|---|---|
| 600,000 a minute on one shard | Met. The coordinator's loop was busy for 0.83 of the time |
| 0.7 core-ms per job outside arithmetic | **Missed**: 1.33 with it, of which it is about 0.2. The design's floor is 0.13, and the prototype with packs took 0.31 to 0.35. The stores and workers still send, write and delete each result by itself |
| Half the idle p50 | **Missed**: 0.8 of it. The shard has a job for 7.4 to 9.7 ms, of which storing the result is 2.5 |
| 95% of the highest rate under overload | **Missed** at four times 600,000: 78 to 85% of that. The driver was up to 9 s late, and the runs lasted 16 s instead of five minutes |

**A cost:** at 120,000 a minute a worker takes 38% more per job than before, probably because the input and the result are now messages of their own on another connection.

Under overload the shard completed 11,000 to 15,000 jobs a second at first, and 8,000 to 11,000 after about 6 s, which is when archival starts. The driver deleted all tenants' jobs in one thread, so slow calls
may have delayed the deletions beyond the 4 s after which a job is archived. It now has a thread per tenant, up to 20. That change was not measured.

## Decision

One loop keeps the state. What costs time per byte runs on other cores: gRPC's threads decrypt, and the hashing pool parses, validates, checksums and writes every message above 64 KiB.
Parsing a job stream's messages has now joined that list. Gateways use jemalloc, as coordinators do, but their compiler processes do not.

**A loop per core was not built.** By the table, dividing the same load between two loops raises the cost per job by half, and it multiplies the links and messages of the shard's loop,
which is the next limit. It would also divide the limits that are now exact: a tenant's memory, call rate and share of transfers, and the compilations. Running several gateways on
one machine gives the same effect to an operator who needs it.

TLS to workers and stores stays on the loop. At 0.46 core-ms per MB, that allows about 2 GB/s, against the 290 MB/s that a gateway's link has carried on separate machines.

## The stores

They were the next largest cost: 380 to 500 core-µs per job for three, of which the committing thread has 54%. Its time goes to RocksDB's skip lists, for the write and the deletion of each result. Packs of
small results would remove that, and are not built. Stores now also use jemalloc, since glibc's allocator took a fifth of their time, and they no longer cache the results of provisional jobs. These two
were not measured alone.

## The benchmark's driver

It takes 260 to 330 core-µs per `tiny` job: about 100 for decrypting twice and verifying, and 42 in the one thread that submitted all jobs. It now has a submitting thread per 2,500 jobs a
second, and eight verifiers instead of four.

**Wrong guess:** that the submitting thread caused the driver's lag of 1.5 s at 300,000 a minute. A second one did not change it. The threads' scheduler statistics showed that they waited
for a core four times as long as they ran, because the kernel divides a saturated machine among sessions, and the driver is one session.
