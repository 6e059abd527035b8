# How a worker runs tasks

All figures are from a shared 32-core virtual machine with AVX-512, at a load average of 30 to 120.
They are CPU times unless they say otherwise, and only ratios within a table mean anything.

## Where the time went

`perf` on four one-core workers under the `scarce` traffic, first complete version: 82% of the
samples were on the compute thread, 39% of all in the key product alone, and 18% on other threads.
Outside the arithmetic the largest items were `finish_task_switch` and wake-ups, not hashing, TLS or
copies. `/proc/PID/task/*/schedstat` gave about 40 context switches per task. We had expected a task
of a few milliseconds with the overhead in copies. It is 10 ms on average, two thirds of it the deep
network, and the overhead is in switching threads.

## Context switches

The first version had an event loop thread that owned all control state, so each of a task's four
events (command, input, computed, stored) woke it. A strand keeps the single-threaded logic and runs
it on the thread that posts. `SCHED_BATCH` stops network threads from preempting the compute thread.

Three workers at 6,000 jobs a minute, three alternating runs. Time on threads other than compute and
key transfer, per task:

| | Microseconds | Context switches, all threads |
|---|---|---|
| Event loop | 2,486, 3,605, 2,535 | 41, 46, 43 |
| Strand | 2,210, 2,461, 2,733 | 35, 37, 36 |
| Event loop and `SCHED_BATCH` | 2,738, 2,607, 2,386 | 27, 27, 26 |
| Strand and `SCHED_BATCH` | 1,887, 1,925, 2,044 | 20, 23, 21 |

The strand reliably removes 6 to 9 switches. Its gain in time is within the noise of these runs,
one of which was worse. `SCHED_BATCH` on top saves 0.3 to 0.7 ms of a task's 12, but in saturated
runs it raised the wait for an input from 1.5-2.5 ms to 2.7-4.0 ms and showed no gain in throughput,
so it is off (`worker.batch_scheduling`). Raising the compute thread's nice value to 5 changed neither
time nor switches (2,554, 2,593, 2,526 against 2,806, 2,520, 2,378), and was dropped.

Peers first used gRPC streams. They now use the stores' frames, on the strength of the stores'
comparison of the two transports; the worker's own gain was not measured.

## One pass over a key for several chunks

The key product runs at the speed of memory, so two ciphertexts that read each key limb together
should cost little more than one. `ExecuteStagesOnChunks` runs chunks in lockstep, and the compute
queue joins waiting tasks that are at the same step. Milliseconds per chunk for a whole plan, caches
flushed before each call, batch sizes interleaved, three medians:

| Circuit | 1 chunk | 2 chunks | 4 chunks |
|---|---|---|---|
| Deep network, `model-2048` | 52.7, 50.4, 47.9 | 42.2, 36.4, 40.2 | 40.1, 37.8, 41.9 |
| Risk score, `model-2048` | 5.6, 5.8, 5.1 | 5.0, 5.3, 5.3 | 6.2, 6.1, 5.9 |
| Matrix product, `model-2048` | 2.5, 1.6, 2.0 | 1.5, 1.9, 1.8 | 1.7, 1.5, 1.7 |
| Rolling sum, `model-2048` | 0.45, 0.39, 0.48 | 0.37, 0.39, 0.37 | 0.42, 0.35, 0.36 |
| Matrix product, `full` | 42.8, 45.0, 44.2 | 42.0, 47.0, 50.4 | 42.2, 42.3, 46.8 |

A pair saves 16 to 28% on the deep network and little elsewhere. We first set the limit to four, from
a benchmark of one hoisted rotation that gained 50% there. On whole plans four gain no more than two
and slow the risk score down, so the limit is two.

On the cluster the gain depends on how often two deep tasks of one tenant wait on one worker. In an
overloaded run with ten tenants, 11% of the times that a deep task became runnable, a partner that
had not started was there. Worker milliseconds per job on two saturated workers, three seeds, were
12.3, 8.7 and 10.1 without sharing and 10.8, 9.6 and 9.4 with a limit of four: not distinguishable.
The certain gain is for batches of several chunks. A scheduler that sent a tenant's deep jobs in
pairs would gain more; that was not built.

## One job across a worker's cores

A step offers its limbs to the threads that are idle at that moment, and never waits for a thread to
become free. Milliseconds of wall time, with CPU time in brackets, one thread against four:

| Circuit | One thread | Four threads |
|---|---|---|
| Risk score, `full` | 213, 215, 210 | 195 (266), 174 (255), 177 (271) |
| Matrix product, `full` | 49, 49, 37 | 40 (60), 43 (50), 38 (41) |
| Risk score, `model-8192` | 34, 32, 36 | 43 (53), 43 (50), 43 (58) |
| Risk score, `model-2048` | 6.0, 5.7, 4.9 | 18 (29), 19 (32), 9.5 (11) |
| Deep network, `model-2048` | 52, 56, 51 | 64 (90), 46 (85), 54 (76) |

The machine had no idle cores (load average 115), which is the worst case for this technique, and
the gain on idle cores remains to be measured. The first threshold, ring degree 8192, was a guess and
loses here, so it is 32768. A saturated worker has no idle thread and pays nothing.

## At `full`

One worker with one thread ran eight risk scores of two chunks with resident keys, one after another.
Its other threads used 16 ms per job, idle time included, against 750 ms on the compute thread, so
the hand-offs do not matter at this size. With two tenants evicting each other, under budgets of
130 MB and 200 MB, the peak resident set was 255 MB, of which the idle process is 23 MB.

## On the runtime

The worker had a strand, three pools of its own, a thread per connection and gRPC's threads. A spill wrote its file on
whichever thread ran the strand, and a task's state was spread over eleven callbacks. It is now coroutines on one loop.
Commit 8b333ca has the strand, and early start, which hid about 2 ms of a small job and is deleted.

| Question | Options | Choice |
|---|---|---|
| Who schedules steps | The loop, with one pool call per step; the compute threads themselves, under a mutex | The threads. A deep task has hundreds of steps, and each would cost two wake-ups, on a one-core worker also two context switches |
| When memory is released | Flags for each thread that may still use it, as before; reference-counted leases | Leases, which pool work copies. Cancellation is then only the destruction of a coroutine |
| Plans, manifests and tables | One budget with the workspace, where tasks that hold plans and wait for scratch space deadlock; sizes sent by the scheduler, so that one reservation covers all; a budget each, acquired in a fixed order | A budget each. It needs no trust in the scheduler, and a large task cannot evict the tables that keys depend on |
| A plan above its budget | Refuse the job; load it alone | Load it alone, so that every stored plan keeps running |

Before, 12 plans of 66 MB took 1,096 MiB on budgets of 192, because tasks read their plans before any reservation, and
50 custom rings took 4,487 MiB, because resident keys kept their tables. A plan is charged at three times its stored
size during the load and at its measured size afterwards. The first figure is too low for a plan that is mostly
instructions, until it is parsed.

The worker's tests now run on the simulator. They found that a task which joined a failing transfer failed with it,
although the stores had recovered; it now gets a transfer of its own.
The test of the frozen disk was written with the port, so it never ran against the old code.

## Time outside arithmetic

`full-size` at `full`, one tenant, one 4-core worker, 900 jobs/min. Both versions ran at the same time at a machine load
of 60 to 70. The figure counts `perf` samples over 10 s: all non-compute threads, plus cryptographic hashing, protobuf
and sockets on the compute threads.

| Version | Core-ms per job, three runs |
|---|---|
| 0.3.0 | 4.05, 3.85, 3.37 |
| After the port | 3.79, 3.15, 3.10 |

**The target of 2.4 is missed.** No key scrub fell into these windows; at a 30 s interval (now 45 s) it took about 2% of
the worker's CPU. What remains, in core-ms: kernel sockets and wake-ups 0.8, SHA-256 of the inputs 0.7, TLS 0.55,
libc 0.4, the worker's own code 0.4.

## The phases of a task

| Phase | What happens |
|---|---|
| Load | The plan and manifest come from a cache or the stores, and the task is checked against both |
| Reserve | Keys and workspace are charged together or not at all, in order of the scheduler's rank |
| Fetch | The input, intermediate values and missing keys arrive while other tasks compute |
| Compute | A step starts as soon as its own keys are resident |
| Store | The keys are released, and the result goes to 2 of 3 stores |

A **step** is a run of stages of about a millisecond or more. Before each step, a compute thread takes the task of
the lowest rank, so a short job waits for one step of a deep job, not for all of it. Two chunks at the same step of
one plan run together and read each key from memory once. On large rings a step also uses idle threads.

Cancellation ends a task at its next operation. When the stream to the coordinator ends, the worker
ends all tasks, drops their intermediate values and keeps its keys and constants.

A worker has one event loop, its compute threads, two threads for hashing and one for files.
