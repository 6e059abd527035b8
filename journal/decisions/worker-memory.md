# A worker's memory

## Problem

P5 says that resident keys never exceed the budget, and that the process itself respects it. Three
things make that more than a counter: transfers outlive the tasks that asked for them, intermediate
values outlive the tasks that made them, and some jobs are larger than a budget.

## Leases

A task charges its keys and workspace in one decision, before anything is allocated. Taking keys
one by one as operations need them was rejected on paper: two tasks that each hold half of what
they need never finish.

A transfer holds a lease of its own on the segments that it writes. Without it, cancelling the task
would uncharge segments that are still arriving. Transfers are at most 4 MiB or one segment, so a
cancelled task wastes little, and the next range goes to whichever task then has the lowest rank.

## Intermediate values

| Option | Result |
|---|---|
| Ordinary cache entries | Rejected on paper. Eviction ranks by reuse, and a value has had one use, so the first victim is the value whose consumer is just being admitted |
| Pinned until released | Blocks the consumer when the workspace is full of its own inputs |
| Pinned, and dropped when a task cannot be admitted | No deadlock, but a sum over more parts than the pool's workspaces hold recomputes its parts forever |
| Pinned, and written to a file when a task cannot be admitted | Chosen. A test sums 25 parts through a workspace of 400 kB |

Values are held serialized. The first version held messages and hashed only their ciphertexts; now
the digest covers the identity too, and sending or spilling needs no copy.

## Jobs larger than a budget

The first streamed schedule ran each step on all chunks of the part, so that each key is fetched
once. That needs every chunk's live values at once, and a part has up to 8 MB of input. It now runs
passes over as many chunks as the workspace holds, down to one.

Wrong guess: when the live test refused a job of four chunks (27.0 MB needed, 25.2 MB available), we
blamed that schedule, and the same refusal came back after the change. The job was not streamed. The
scheduler had split it, and a task that starts and ends inside a hoisted rotation holds all partial
sums of all chunks, in and out. The scheduler now streams where a cut would not fit.

At first a streamed task's next lease preceded every other admission, as the simplest proof against
deadlock. That made all short jobs wait until the oversized job had its last keys. Now rank decides,
and a streamed task goes ahead only by one step, and only while it holds no key.

## Resident set

Limbs come from the engine's slab pool, and malloc serves only messages and transfer buffers. The
worker sets one malloc arena, because it has 40 or more threads and each arena would keep its own
peak. That was decided on paper and not measured against the default.

The pool returned evicted keys to the kernel above a small fixed limit, and the keys that replaced
them faulted the pages in again. The limit now also includes the part of the key budget that is not
allocated. Two workers with 150 MB each, four tenants of `scarce`, `bounded-hash-slices`, alternating
runs on a shared and heavily loaded machine:

| | Minor faults of both workers, thousands | Key MB per job |
|---|---|---|
| Fixed limit | 102, 110, 99 | 1.33, 1.49, 1.14 |
| Limit follows the budget | 73, 52, 42 | 1.47, 1.12, 0.69 |

The traffic differed between runs, so part of the drop is not due to the change: per key byte it is
about 35%. CPU time per job followed the key traffic and showed no difference beyond the noise.

## Not charged

Cached plans and manifests have fixed limits outside the budgets. The tables of a parameter set
(18 MB at `full`) are shared by all tenants that use it and are not charged, so many tenants with
distinct custom primes would add to the overhead.

## Evicted pages were released just before their reuse

A profile of `starved` had 17% of the workers' time in page faults and `madvise`, although evicted keys'
pages were meant to serve their replacements. The key cache raised the pool's idle limit at an eviction,
and lowered it again when the next transfer started, before that had allocated anything. Scratch blocks
already filled the rest of the limit, so the pool released the evicted blocks at that moment.

The pool now knows which blocks are keys, and lowers the allowance block by block as they are allocated.
The bound on the resident set is the same. Worker milliseconds per job in `starved` with 8 tenants, 4
workers and 6,000 jobs a minute, three alternating runs on an 8-vCPU guest:

| Policy | Before | After |
|---|---|---|
| `schedule` | 11.4, 10.7, 11.6 | 9.2, 10.4, 9.2 |
| `bounded-hash-slices` | 14.6, 15.4, 15.2 | 13.4, 13.6, 14.1 |

The later build also had a change of prefetch distance that is worth about 2% of the arithmetic.

## Page faults at a cold start

In the first 6 s of an empty worker of 4 cores (`full-size` at `auto`, 4 tenants, 1,500 jobs a minute), the kernel's
clearing of new pages took 49% of the process's samples on a virtual machine, and 82% of those of the two threads that
verify keys. Receiving, decrypting and hashing the keys took about a tenth.

| Option | Result |
|---|---|
| Touch the whole key budget at the start | An earlier prototype cut p99 over the first 20 s from 2.6 and 3.6 s to 1.9 and 2.4 s, for 9 to 14 core-seconds per 8 GB. But every local cluster would commit 40% of the machine's memory while idle |
| Keep as many bytes ready as the keys take, up to 1 GiB, on idle compute threads | `prototypes/prefault-key-pages.patch`. p99 of the first 12 s was 0.74, 1.35 and 1.63 s, against 1.33, 1.08 and 0.80 s without it, in alternating runs |

Neither is in the product. The second needs idle cores, and the machine had a load of about 100 on 32, so its result
says little. Measure it on a worker's own machine before rejecting it.

## Rules of leases and expansions

A lease pins a prefix of each key. A chain key has one segment per limb, and a hybrid key is one segment. Tasks share leased segments, and unleased ones stay until their
memory is needed; the scheduler names the victims, and otherwise the least recently used go first. Only missing segments are fetched, with one transfer per key at a time and four
per worker, for the task of the lowest rank first. A prefetch has the rank of a typical task, and ends
when a task is waiting for memory.

The scheduler may name a peer for a key. Whatever that peer does not deliver correctly comes from
the stores. A peer that fails, or does not respond within 0.5 s plus 0.1 s per MB, is not asked for 5 s.

Half of a key is uniform and can be expanded from a seed. Under `worker.key_storage=auto`, a key is loaded
without that half, and each operation expands what it reads. The worker caches the **expansion** of a key in
the part of the key budget that other keys do not need:

| Event | Effect |
|---|---|
| Each key of a task has had four leases, and their expansions fit | The expansions are charged and leased with the keys. Each operation then caches one more segment |
| They fit only without segments that were unused for 60 s | Those segments are evicted |
| A lease needs memory | Unleased expansions are evicted before any key, least recently used first |
| A lease has to wait, or evicts a segment that was used within 60 s | No task leases expansions for 10 s, so that all of them can be evicted |

Streamed tasks and prefetches expand nothing, and peers receive the same bytes in every form. A worker's resident
and peak key bytes include expansions. The sizes in a job's trace and the bytes per tenant in `cluster top` do not.

## Shares of the workspace

| Share | Use |
|---|---|
| 1/16, at most 64 MiB | Buffers of incoming keys |
| 1/16, at most 64 MiB | Buffers of keys sent to peers. When they are full, the peer uses the stores |
| 1/8, at most 512 MiB | Freed limbs kept for reuse |
| What exceeds the minimums of the next section | Manifests, plans and tables |
| The rest | Inputs, ciphertexts, results, intermediate values and encoded constants |

A task that does not fit encodes its constants for each operation, and then splits its hoisted rotations and uses one thread.

A task waits for room before it reads its manifest and plan or builds its tables. One that exceeds its
limit is loaded when no other is in use, and its tasks charge the excess to the workspace as far as that has room.

The process stays within the two budgets plus an overhead that grows neither with the load nor with the tenants:

| Overhead | Limit |
|---|---|
| The program, its connections and the tables of the built-in parameter sets in use | 18 MB of tables at `full` |
| Manifests | 8 MiB, or 1/128 of the workspace budget |
| Plans | 32 MiB, or 1/16 of the workspace budget |
| Tables of custom parameter sets | 64 MiB, or 1/16 of the workspace budget. A set's keys are evicted with its tables |
| Transfers | One key segment in each direction, if that is larger than the transfer buffers |

## Segments, streaming and the workspace

A **lease** pins the segments of a key that a task reads. A chain key has one segment per limb, and a hybrid key is
one segment. Unleased segments stay until their memory is needed: the scheduler names the victims, and otherwise
the least recently used go first. Missing segments come from a peer that the scheduler names, and from the stores
if that peer fails or is slow.

A key's header must match the manifest's digest and entry, and each segment its digest in the header. If no
source passes, the task fails with `KEY_MISMATCH` or `DATA_LOSS`. Each operation checks the
key again when it binds it.

If a task's keys exceed the budget, the worker **streams** them: it leases each step's keys in order,
as far ahead as the budget allows, and runs the step on as many chunks as the workspace holds. Only a
slice that is larger than the whole budget gives `EXCEEDS_BUDGET`.

The workspace budget is a third of the key budget by default, and at least 64 MiB. It holds inputs, ciphertexts,
results and encoded constants. Up to a quarter is for transfer buffers and freed limbs.

Stages with equal constants share one encoded copy, across tenants too. A task that does not fit falls back to
slower forms that need less memory. If it still does not fit, it fails with `EXCEEDS_BUDGET` under an explicit
`--workspace-budget`. Under the default it runs alone and may take up to 4 GiB. If the topology gives every worker
an explicit budget, gateways choose layouts and part sizes that fit the largest.

Intermediate values stay in the workspace until the scheduler releases them. When a task needs their
memory they move to `DATA_DIRECTORY/spilled-values`, so they never block their consumer. A consumer
checks each value's digest, job, part, plan and generation, and that a sum over the batch has every
part exactly once. A value that is lost or fails a check is computed again.

The process stays within the two budgets, plus an overhead that grows neither with the load nor with the tenants: the
program, the built-in parameter sets' tables (18 MB at `full`), and about 100 MiB of cached manifests, plans and custom
tables. Larger caches are charged to the workspace. A transfer may add one key segment in each direction.

Evicted keys' pages are kept for their successors, so the resident set does not shrink below its peak.

## Rules in 0.5.0

A worker enforces its own two memory budgets, whatever the scheduler believes. The **key budget** holds evaluation keys.
The **workspace budget**, by default a third of that, holds ciphertexts and encoded constants. Beyond them, the process
needs only its program, tables, about 100 MiB of cached plans, and up to 32 MiB per thread for provisional jobs' inputs.

A task **leases** the part of each key that it reads, called a **slice**, and reserves its workspace at the same time.
Missing slices come from a peer or the stores while other tasks compute. Slices stay after their lease until the memory
is needed. If a task's keys exceed the budget, the worker streams them stage by stage. Intermediate values move to disk
when a task needs their memory.

Under the default workspace budget, a task that does not fit runs alone and borrows the excess from the key budget. That
evicts keys, and counts as resident key bytes. A job gets `EXCEEDS_BUDGET` at submission if the two budgets together
cannot hold its task and one stage's keys. Constants and checks that the workspace evicts stay in the unused part of the
key budget, until keys need it. Small checks have a reserve too. Under an explicit workspace budget no task borrows, but those evicted entries still may. [workspace-policy](workspace-policy.md) has the order of eviction.
