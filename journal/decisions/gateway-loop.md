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
idle, so it can serve about 600,000 jobs a minute.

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
