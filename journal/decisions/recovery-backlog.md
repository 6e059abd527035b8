# The backlog after a fault

## The problem

`full-size` at 80% of its highest rate must keep p99 within 10 s, and every job within 30 s, through six faults. 0.5.0 had 42 s and 80 s. After a third of every role was cut off, one hot tenant had 99% of the slowest jobs.
They spent 41 s in its client's window and 9 s waiting for dispatch, on three workers.

## The limit

A takeover stops the pool for about 2.8 s, and the lost workers' copies must be warmed again. In the simulator the remaining two thirds just carry the load, with 7,300 open jobs, or 3.2 s of arrivals.
Served in order of arrival, that gave a p99 of 8.6 s over the minute around the fault, against 14.6 s with fair shares. Those leave the whole deficit to the tenants above their share, and most of it to the hottest, which sends 27% of the jobs.

## Reproduction

The simulator lost a refused job. It now has the real windows of the clients and of each gateway, and a takeover, after which a new scheduler has no estimates. `bench/measure_recovery.py` pauses a third of every role of a real cluster.
[simulate_tail.cc](../prototypes/tail/simulate_tail.cc) ran `full-size` at 136,000 a minute with a compute factor of 3.2, which gives about the measured p99 at 170,000, and key links of 100 MB/s.

It shows the same pattern, though never 80 s. For 15 s, the hot tenant's 2,200 risk scores had one holder, whose keys take 15 MB, while other workers ran later ranks. A copy is paid for with idle time, and a pool that merges is never idle.
Misses also waited 6 s beside free memory, and the hot tenant's tasks [starved on their workers](overtaking.md).

## The rule

A queue whose first task has waited 1 s gets a copy, at most once a second, if four threads are idle or run work that could wait. Its jobs times their wait, over the square of its copies, must be twice the time that all queued jobs lose to the copy's warm-up.

| Simulated, means of 5 or 6 seeds | p99 without and with it, s | The slowest job, s |
|---|---|---|
| The minute around the fault | 15.7, 14.6 | 20.4, 18.8 |
| `secure` near its highest rate | 3.6, 1.8 | 7.5, 6.5 |
| `secure` from empty caches, at 55,000 | 4.5, 4.1 | 7.0, 6.9 |
| The test in which a tenant becomes busy in a saturated pool, one seed | | 10.3, 4.9 |

**It adds no capacity.** The jobs over 10 s after the fault rose from 6,950 to 7,590. My first version paid with the queue's core time alone, and raised the p99 of a saturated `secure` from 5.8 to 8.4 s.

## Where a backlog should wait

**Wrong guess: that the window was the cause.** It is where the backlog stands, but the holders decide how fast it drains. The client's share of the wait moves to the scheduler, and the sum stays.

| Simulated, after a takeover of 5 s at 145,000 a minute; three seeds | p99, s | In the window | Waiting for dispatch | Jobs over 10 s |
|---|---|---|---|---|
| As chosen | 20.5 | 12.2 | 8.5 | 17,600 |
| The pool admits three times the jobs, and refuses none | 19.7 | 0.9 | 18.8 | 17,900 |
| A window's first increment is half its size, instead of 1/32 | 20.1 | 11.4 | 8.8 | 17,000 |

After a takeover of 12 s at 100,000, where the pool has much to spare, the three gave 20.8, 20.9 and 20.8 s; the second then admitted ten times the jobs. The admitted jobs already fill every batch. So the windows and the limits are unchanged, and a backlog stays in its client, where it costs no store traffic.

## Options for the order

The minute around the fault, three seeds. The code is in [backlog-shares.patch](../prototypes/tail/backlog-shares.patch) and [parallel-spreading.patch](../prototypes/tail/parallel-spreading.patch).

| Option | p99, s | Slowest, s | Jobs over 10 s | Verdict |
|---|---|---|---|---|
| With the rule above | 17.1 | 20.2 | 8,130 | |
| Partial batches yield for 5 s instead of 2.5, with the faster window | 15.6 | 18.7 | 6,920 | It doubles a light tenant's wait in every overload |
| That, and a tenant's cheaper flows get more of its share | 14.9 | 19.1 | 6,220 | On real processes, the hot tenant's deep networks already took up to 45 s |
| The longer yield, and backlogs share by their arrival rates, up to 3 to 1 | 13.3 | 17.7 | 5,920 | A tenant would gain weight by submitting more, against the promise of shares by weight |
| Several copies at once, also while misses queue | | | | 17.0 to 17.6 s against 17.7 in another case: no gain |

## Measurements

Simulated, with [overtaking.md](overtaking.md)'s changes, as means of three or four seeds.

| Case | p99 before and after, s | Slowest job, s |
|---|---|---|
| The minute around the fault | 15.5, 15.3 | 29.1, 19.9 |
| `secure` at 73,000, near its highest rate | 3.0, 1.8 | 10.2, 6.2 |
| `secure` from empty caches, at 55,000 | 5.1, 4.2 | 10.4, 6.9 |
| `scarce` at 340,000 | 0.22, 0.16 | 3.6, 0.6 |
| The other tenants in `noisy-tenant`, limit 0.6 s | 0.47, **0.53** | 0.7, 0.8 |

**The costs** are that last row, and more jobs over 10 s after the fault: 8,300 instead of 6,400. The target allows 6,300, so the simulator meets its limit for the slowest job and misses that for p99.

**Real processes.** `measure_recovery.py` ran `secure` on 9 workers of 2 cores with AVX2, at 22,000 a minute for 15 + 45 s from empty caches, alternately before and after this entry's and [overtaking.md](overtaking.md)'s changes. No result was wrong.
The host withheld a varying part of the machine, so **only the fourth and fifth runs compare**. The failed jobs' errors were not kept.

| Run | Withheld core-seconds | p99, s | Slowest, s | The slowest 1% waited for dispatch, and on a worker, s |
|---|---|---|---|---|
| Before, with the calibration | 1,086 | 37.5 | 49.0 | 21.3, 1.0 |
| After | 622 | 400 jobs failed | | |
| Before | 738 | 1,629 jobs failed | | |
| After | 54 | 15.8 | 26.5 | 16.2, 1.1 |
| Before | 49 | 22.1 | 34.5 | 20.5, 3.2 |
| After | 9 | 3.3 | 8.6 | 2.0, 0.4 |

**Separate machines.** f142c166, which also has cheaper arithmetic, ran the six faults once at 112,000 a minute with AVX2: a p99 of 10.03 s, the slowest job at 20.4 s, and none failed. One tenant had 80% of the slowest 1%, which waited 7.4 s for dispatch and 3.3 s in its window.
0.5.0 did not run on those machines, and their highest rate was not searched.

## What stands in the way

- **The deficit, and who bears it.** During the fault a simulated job takes 22 to 25 core-ms, against an estimated 19 in full batches. The rest of the gap to the limit is the order, which only a weaker promise of fairness would change.
- **A cold pool** is the same case. Warming 40 tenants takes an estimated 500 core-seconds, or 6 s of the pool, and the hottest tenant's deep networks wait 15 s. Faster spreading gave 9.8 s instead of 10.3 at p99, and a later slowest job.
- **The scheduler's loop** is unchanged. A profile of a saturated simulation is flat: no function of the scheduler exceeds 3%, and the scheduler was [a tenth of the loop](coordinator-wake-ups.md). On separate machines the loop was 66% busy while the workers were saturated.
