# Why prefetching a generation lost at `full`

## Problem

With one tenant's deep jobs at `full` on four one-core workers, p99 over the 10 s after a regeneration was
6.3 to 9.4 s with the prefetch and 3.1 to 4.1 s without. With three tenants at `model-8192` the prefetch won,
0.65, 0.48 and 0.42 s against 0.78, 0.54 and 0.49; that case was not measured again.

## Cause

The benchmark's time series of fetched bytes showed two things.

- **A prefetch loads into memory that the worker has never used**, because the old keys are still resident.
  This virtual machine provided such memory at 0.15 to 0.25 GB/s per worker. Without a prefetch, the new keys
  take the pages of the retired ones, and one worker loaded about 0.8 GB/s.
- **Every copy loaded at once.** Four transfer threads leave the compute thread a small part of the core, so
  the whole pool nearly stopped for 5 s while the old generation's jobs kept arriving.

## Attempts

One tenant, deep jobs only, 260 a minute without bursts, 14 s of warm-up, 36 s measured, and `rotate_keys` at
time 0. 8 vCPUs of a shared AMD EPYC guest with AVX-512, at a load of 20 to 80 on its 32 vCPUs.

| p99 over the 10 s after the upload, s | Seed 1 | 2 | 3 |
|---|---|---|---|
| Every copy at once | 7.1 | 6.7* | 5.7 |
| `prefetch=off` | 4.8 | 4.5 | 3.6 |
| One load per four workers | 3.2 | 10.6* | 8.2 |
| The same, and only while some worker is idle | 7.9 | 5.4* | 7.1 |
| **The same, and only if the chosen worker is idle** | 2.1 | 2.8 | 1.6 |

\* The pool still had a backlog from its cold start, with 16 to 42 jobs open.

The first three rows were interleaved, and the last two were run afterwards. The final design's prefetch lasts
longer than the 10 s window. Until the end of its runs, the slowest second had a p99 of 2.3, 3.0 and 2.3 s, and
seed 1 ended before its generation went live.

Limiting the loads helped most jobs, but the few that were already queued on the loading worker waited for the
whole transfer. Waiting for any idle worker was a wrong guess: the likely idle one is the worker that has just
finished its own load, and it cannot take another copy.

The prefetch stays on. Its price is that a regeneration on such a pool uses all of the 15 s. A pool with no idle
worker prefetches nothing, and its commit waits for those 15 s too.

## Why the commit sometimes did not wait

The fault case that kills the leader during a prefetch aborted about one run in ten, after 10 attempts in which the
commit had already happened. The earlier guess was that background traffic evicts the tenant's keys, so that nothing
is prefetched. That was one miss in twelve.

We logged each decision of the prefetch and repeated the case 42 times on two clusters. On one of them the first 11
attempts all missed, which would have aborted the run.

| Misses | Cause | Fix |
|---|---|---|
| 11 | `ChooseLoader` found no worker at that instant, because the paused workers' budgets were taken by loads and running tasks. The policy reported that as "done" | It now reports "later", as for a busy worker. It gives up only if every worker that is large enough has a copy, or if an idle worker would evict more valuable keys |
| 1 | The current keys were in transfer, so the working set had no holder, and the number of copies was capped at the number of holders | A set that is in use gets at least one copy |

The misses come in runs because each attempt leaves the pool in the state that causes the next one. Both are faults of
the system: a busy pool committed a generation with cold keys. With the case and its seed unchanged, 30 of 30 attempts then hit, against 19 of 30.

## What etcd records of a new generation

| Step | Recorded in etcd |
|---|---|
| The client uploads keys; the gateway validates them | The upload, before its first object |
| Workers load the new keys, for at most 15 s (not with `--immediate`) | |
| Commit: the new generation is admitted and the old one refused | `current`, `retiring`, whether it drains |
| Old jobs finish or reach their own timeouts. With `--immediate` they fail with `STALE_GENERATION` | Their outcomes |
| Workers drop the old keys and tasks; unresponsive ones get 1 s | |
| Acknowledgment | `retiring` is cleared and its keys become collectable |

## The steps of a generation change

1. The client uploads keys, and the gateway validates them. A prepared generation waits here.
2. Workers load the new keys, for at most 15 s. `--immediate` skips this.
3. The commit admits the new generation and refuses the old one.
4. Old jobs finish or reach their own timeouts. With `--immediate` they fail with `STALE_GENERATION`.
5. Workers drop the old keys and tasks; unresponsive ones get 1 s. The generation is now acknowledged.

A new leader resumes from the record in etcd. Of two uploads for one generation, the first commit wins
and the other gets `GENERATION_CONFLICT`, as does a secret that was ever retired or abandoned.

## Rules in 0.5.0

After a client has uploaded a new generation's keys, workers load them for at most 15 s. One commit then admits the new
generation and refuses the old one. The old jobs finish, the workers drop the old keys, and the generation is
acknowledged. Of two concurrent uploads, the first commit wins. A retired secret can never become current again.
