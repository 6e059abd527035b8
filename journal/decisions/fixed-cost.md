# What the runtime did to a job's fixed cost

The goals, as fractions of 0.3.0's CPU time outside arithmetic, were a quarter per `full-size` job at `auto`, and half at `full` and per tiny job. An idle
small job was to take 0.6 of the time. **All four are missed.**

## Measured

Rolling sums only, alternating with 0.3.0 on 32 shared vCPUs at a load average of 20 to 70, seeds 1 to 3. Tiny is `model-512` with 20 tenants and 8 workers at 60,000 jobs a
minute, in core-ms per job, of which 0.2 to 0.3 are arithmetic. Idle is `model-1024` at 10 jobs a second.

| | 0.3.0 | Now | Ratio |
|---|---|---|---|
| Tiny: all servers | 6.5, 5.7, 5.1 | 4.8, 4.1, 3.7 | 0.74, 0.73, 0.72 |
| Gateways | 1.65, 1.43, 1.21 | 1.22, 0.95, 0.85 | |
| Stores | 1.73, 1.51, 1.39 | 1.29, 1.08, 0.97 | |
| Workers | 1.43, 1.20, 1.13 | 0.85, 0.77, 0.68 | |
| Coordinators | 0.97, 0.85, 0.73 | 0.60, 0.53, 0.49 | |
| Metadata | 0.73, 0.69, 0.64 | 0.86, 0.79, 0.68 | |
| Idle: p50, ms | 44, 41, 43 | 56, 41, 41 | 1.0 to 1.3 |

These runs precede the streaming tenant API. For `full-size` there are only the runs on [separate machines](cluster-throughput.md), which did not alternate: 11.2 to 12.6
core-ms at `auto`, with 3.1 to 3.8 on the workers, against 23 to 27, which is a half. At `full`, the other roles take 18.4 against 20 to 23.

## Profile

`secure` with 2 workers at 4,000 jobs a minute, by thread and by the largest symbols.

| Role | Threads | Symbols |
|---|---|---|
| Gateway | Loop 54%, gRPC 31%, hashing 15% | Context switches and wake-ups 15%, the allocator 7%, `memmove` 5%, AES-GCM 2% |
| Store | Disk 55%, loop 42% | Context switches and wake-ups 14%, `memmove` 6%, socket and file copies 3%, AES-GCM 3% |
| Worker | Compute 87%, hashing 8%, loop 6% | Zeroing new pages 21%, about 20 s after a start; checksums 2%, `memmove` 2% |

Removing every copy in a gateway or store would therefore gain about 5% of it, so none was removed. The cost is still the number of messages, wake-ups and commits.

## Roofline

| Part of a mean `auto` job | Calculation | Core-ms |
|---|---|---|
| Bytes on links | 2.2 MB between servers and tenants, at [1.0 core-ms per MB](runtime.md#transport) for both ends | 2.2 |
| Digests | 1.1 MB at about 2 GB/s | 0.5 |
| Messages and commits | The tiny job's, when batched | 3.5 |

That is 6.2, a quarter of 0.3.0, only if disk writes and gRPC's bytes were free. An idle job's time is its four durable steps in series, which the runtime did not change.

| Design | Verdict |
|---|---|
| Running a loaded loop once per interval; jemalloc | [No gain, and 10%](runtime.md#tried-without-gain-running-a-loaded-loop-once-per-interval) |
| [Forwarding inputs](input-forwarding.md) | Moves bytes from gateways to stores |
| One replicated log per shard for records and payloads | A prototype took 0.7 to 1.1 core-ms per tiny job and 2.1 to 2.5 ms when idle. It would meet the goals, at the price of a second replication protocol |

## Threads and source size

1,000 workers started on one machine and served 398 jobs with a p99 of 0.23 s. Each had 6 threads and 20 MB. With all of them attached, the coordinators had
37 to 39 threads, the stores 15 to 16 and the gateways 62 to 64, on 32 vCPUs. `ThreadCountDoesNotDependOnConnections` tests the transport.

The servers had 26,500 lines in 0.3.0, without the simulator, and 33,000 at 31af7d3, after the port. That includes the fixes of known faults, spare stores and
shards as threads, which I did not count separately. So it is not shown that the port made the source no larger.

## Latency after faults

The first run of `bench/measure_faults.py`, at 6,000 jobs a minute with a usual p99 of 0.07 s. No job failed. p99 in seconds over the 10 s of each fault:

| Link at 2 Mbit/s | fsync 0.4 s slower | Leader cut from |
|---|---|---|
| Store 0.19, metadata 0.31, worker 0.75, gateway 0.79, leader 7.3 | Store 0.29, etcd's leader 4.2 | Stores 0.31, gateways 3.4, workers 3.5, metadata 8.6 |

Slow stores, gateways and workers meet the goal of 2 s. The five misses concern the control plane, and precede its later changes.
