# Misses that take turns

## The problem

In `crowded` the keys that the plans read are three times the pool's budget: 160 tenants, each with 262 MB for its deep network
and 25 MB for its risk score. `schedule` sustained 48,600 jobs a minute, 1.22 times `least-loaded-holder`. At that rate its workers
computed for 44% of the time and p99 was 0.8 s, against a limit of 10 s. A few percent higher it collapsed.

Every miss started its transfer at once, up to 12 per worker. Once the stores could not keep up, all transfers slowed down together,
their reservations evicted the popular keys, and those became misses too.

All figures are from `keylease bench simulate` with seed 1 and the default costs, in which the stores deliver 4 GB/s of keys.

## Roofline

A miss of a deep network costs 65 ms of all the stores' bandwidth and 0.42 core-seconds, for a job of 0.15. Served one by one, misses
therefore limit the rate. But if the 138 tenants that cannot stay resident take turns, a round moves at most 36 GB and takes about 8 s
**whatever the rate**, and each transfer serves all that its tenant has queued. That fits the limit. It costs 12 of the 80 cores, which leaves
about 145,000 jobs a minute of the ceiling's 175,000.

In `starved-seeded` the ceiling is 338,000 and `least-loaded-holder` reaches 229,000. **No placement can gain more than 1.47 times there**,
so the goal of 2 is out of reach. Its limit of 0.6 s also leaves less time to collect a queue.

## Options

p99 in seconds; "collapse" means that jobs were refused.

| Change | Rate | p99 | Verdict |
|---|---|---|---|
| None | 100,000 | Collapse | |
| The queue of a miss inherits the rank of its first task | 100,000 | Collapse | A wrong guess: I thought that copies were evicted before their queues were served. Beside the rules below it changed p99 from 6.09 to 6.07. Removed |
| Transfers may reserve a fifth of a worker's budget | 100,000 | 23.6 | |
| **One miss per worker at a time**, with that inheritance and a delay of 3 transfer times | 100,000 | 5.8 | |
| One miss at a time, alone | 135,000 | Collapse | Transfers take the cores that resident work needs |
| **A miss yields to resident work** that arrived up to 10 transfer times after it; plans not cut | 130,000 | 34 | Only the hottest tenants were late: they got no further copies |
| **No higher price for a copy while many workers receive keys** | 135,000 | 7.1 | That rule guarded against the thrashing which is now impossible |
| **A receiving worker's idle threads count as waste, and it takes resident work** | 135,000 | 6.1 | One of its threads counts as busy, or the test of overload on one-core workers failed |
| The next miss starts when the transfer ends, not when its task does | 138,000 | 16.0 against 6.6 | Rejected |
| A miss yields for a fixed time only | 270,000 in `starved-seeded` | Collapse | When the cores are saturated, every miss is overdue |
| It also yields to a tenant's backlog | 143,000 | 9.0 against 17.2 | Rejected: a noisy tenant would hold up the others' misses for its whole backlog |
| **20 transfer times instead of 10** | 275,000 in `starved-seeded` | 0.44 against collapse | The delay scales with the keys, as the scenarios' limits do |
| **Between ticks, no miss overtakes a waiting one** | | | Not measured alone. Without it, the tenant with the most arrivals is offered a free worker first |

No rule needs the latency limit, and none delays a miss while a worker is idle.

## Result

Highest rate, in thousands of jobs a minute. The runs precede the last row of the table, and the thread that counts as busy.

| | `schedule` | Before | Best `least-loaded-holder` | Ratio | Others | Ceiling |
|---|---|---|---|---|---|---|
| `crowded` | 139 | 48.6, with a workspace of 266 MB | 41.2 | 3.4 | `bounded-hash-slices` 23.8 | 175 |
| `starved-seeded` | 283 | 251 with `miss_batching=off` | 229 | 1.23 | | 338 |
| `scarce-seeded` | 338 | | 275 | 1.23 | `bounded-hash` 31.4 | |
| `scarce` | 339 | | 339 | 1.00 | | 339 |

In `crowded` the baseline reached 37.7, 38.8 and 41.2 with `holder_overflow_factor` 0.5, 2 and 8. It moves 6.4 MB of keys per job, and
`schedule` 2.2. Its limit is the stores' bandwidth, so the ratio depends on that figure, and a baseline that also limited its transfers
would recover part of the gain. With a fixed workspace for all policies, the old `schedule` still collapsed at 100,000.

## Two corrections of the set-up

The simulator gave a worker a third of its key budget as workspace, without the real minimum of 64 MiB. In `starved-seeded` its workers
therefore encoded constants for half of their time, and every policy's rate was half of what it is now.

`crowded` now has the workspace of `full-size`, 4 GB. A third of its key budget held one deep network's constants, so the scenario
measured encoding as much as keys.

## Not built

A seeded key is already resident at the size at which it travels; skipping its decoding was not tried. Fixed partitions of the cold tenants would gain only together with [a disk cache](key-disk-cache.md).
