# The tail: noisy tenants, idle pools and new generations

Simulated figures are for 16 workers with `--compute-factor 3 --key-cost 2` unless stated. Live ones are
from one shared virtual machine with 8 AMD EPYC cores and AVX-512.

## A noisy tenant

The others' simulated p99 was 0.51 to 0.73 s against a limit of 0.6. Ranks were right, but they applied
only in the scheduler's queues.

| At 37,000 jobs a minute, four or five seeds | The others' p99, s |
|---|---|
| A worker counts as full whoever's tasks it runs | 0.36, 1.39, 0.58, 2.63 |
| A task is sent past running tasks of a much higher rank | 0.35, 2.08, 0.60, 0.60, 0.77 |
| **Threads that run such tasks also count as available for copies** | 0.24, 0.22, 0.24, 0.23, 0.21 |

The first row has more eager replication than the other two. The second change was the missing one: a
copy is paid for with idle time, a noisy tenant leaves none, and so a tenant that became hot kept one
copy. Overtaking on any difference in rank was a mistake: short jobs then kept delaying deep ones, and
p99 in `starved` rose from 0.56-0.61 to 0.72-0.74 s.

Live, at full length on three seeds, the others' p99 was 0.09 to 0.11 s (2 workers, `model-2048`) and 0.26
to 0.40 s (3 workers, `model-4096`, limit 1.2 s). With 3 workers at `model-2048` it was **1.8, 1.8 and
10.6 s**, although a rolling sum took 40 to 44 ms from acceptance to outcome. There the five cores of the
gateway, the stores, etcd and the driver were saturated, and they serve in order of arrival. Fair
queueing protects workers only.

## An idle pool

With 4 tenants and room for every key, `schedule` had a worse p99 than every baseline: two deep jobs of a
burst ran one after the other on the only holder, and never waited long enough to pay for a copy.

| Simulated p99, s | At 2,000 | At 20,000 |
|---|---|---|
| Before | 0.20, 0.16 | 0.16, 0.16 |
| `least-loaded` | 0.09, 0.09 | 0.09, 0.09 |
| **A copy after queueing for 0.4 transfer times, on an idle worker with unused memory** | 0.13, 0.11 | 0.11, 0.10 |

A threshold of 0.1 gained 0.01 s more, and one of 1 about 0.01 s less. `least-loaded` stays about 10 to 30 ms
ahead on such a pool, because it holds every key everywhere. At first the rule applied while 30% of the
pool was idle; at half load with full-size keys that doubled the key traffic of a cold start, so it is 60%.
It still moves 0.65 against 0.15 MB per job in the first minute of `full-size`, for a p99 of 1.0 against
1.2 s.

## Prefetching later stages

Loading a job's second half while its first runs should halve a miss. Unconditionally it was harmful:
simulated `starved` at 56,000 moved 1.18 MB per job instead of 0.87 and p99 was 5.6 to 14.4 s. Limited to
idle workers it lowered p99 at half load from 0.41 to 0.29 s (`--compute-factor 1.5 --key-cost 3`), but live it
moved 2.3, 1.7 and 2.2 MB against 1.8, 1.4 and 2.0, with p99 0.46, 0.37 and 0.49 s against 0.41, 0.39 and
0.55. So it now takes unused memory only, and no live run shows a gain or a loss from it.

## A new generation

Prefetching began with the commit, so it had no lead. Now the commit waits for it.

| p99 of the 10 s after the start of the commit | With | Without |
|---|---|---|
| `model-8192`, 3 tenants, 4 workers, waiting up to 2.5 s | 0.65, 0.48, 0.42 s | 0.78, 0.54, 0.49 s |
| `full`, 1 tenant with two deep jobs a second, 4 workers, up to 2.5 s | 6.8, 8.4, 7.4 s | 7.8, 3.4, 3.0 s |
| The same, up to 15 s | 9.4, 6.3, 6.6 s | 3.1, 4.1, 3.8 s |

At `full` it loses. With 2.5 s the transfers outlasted the wait, and new jobs queued for them: 230 to 280 ms
on average in the scheduler against 20 to 30, in the two runs that had recovered from their cold start. The
longer wait did not remove the loss. The tenant has a copy on all four workers, so all four receive keys
while they serve the old generation, and a task's time in their queues rose from 290-340 to 480-1,140 ms.
My guess, not tested, is that the transfers are slow because both generations are resident and the virtual
machine's memory is touched for the first time; without prefetching, the new keys reuse the old ones' pages.
The next thing to try is loading on a quarter of the workers at a time. It stays on because a worker that
receives keys gets no tasks while another holder is free, which is the case when a tenant is a small part
of the pool.

The p99 of 3.4 s in `regenerate` was mostly not keys. The scenario adds 300 deep jobs at once, about
21 core-seconds, to 16 cores of which half are busy: 2.6 s at best, and the tenant's later jobs wait for the
acknowledgment. On 5 workers with 112 such jobs, where that bound is also 2.6 s, p99 of the next 10 s was 4.2,
3.6 and 4.5 s, against 2.8, 7.4 and 5.4 for `bounded-hash-slices`. Every job succeeded.

## Cold start

At `full`, 40 deep plans are 36 GB on the wire, and the last of them sets p99. The stores' bandwidth
bounds that, so placement can only avoid optional transfers, and it starts no prefetch or spare copy while 16
loads read from the stores. Simulated on 20 workers at 20,000 jobs a minute, p99 was 6.1 to 6.7 s; an earlier
run of `bounded-hash-slices` gave 14 to 18 s. Serving the most popular tenant's load first, instead of all at
once, was not tried.

## Size classes

A tenant's jobs of up to 1, 8, 64 and 512 core-seconds, and its larger ones, queue separately. [O4](../bugs/worker/small-job-behind-own-backlog.md) added two smaller classes.

## Copies under load

A copy is added once idle core time exceeds twice its cost. The multiple rises once a third of the workers are receiving keys.
