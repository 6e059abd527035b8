# No task waits beside a free worker

## The problem

Placement has several rules that hold a task back for a good reason: one miss at a time, rent-or-buy for copies, late binding, and the workers that bulk tasks leave to short ones. Each rests on an estimate or a counter.
When one of them was wrong, nothing bounded the wait. [F45](../bugs/scheduler/long-task-blocks-key-loads.md) lists five such cases, and [K17](../bugs/worker/small-forest-job-waits.md) was three in a row.

## The rule

`FreeWorkers` gives a task to a worker once that has been free beside it, without interruption, for as long as loading the task's keys and constants there takes, and for at least 0.25 s. A worker is free if it has an idle thread and receives no keys.
It must also have the memory. The other rules stay, and decide everything within that time.

- **Without interruption**, because in a loaded pool some thread is always idle for a moment. Such a pool hardly ever reaches the rule, so its copies still follow the cost models.
- **Receives no keys**, because otherwise every miss would start at once when the stores are the limit.
- **The time to build a linear check does not count.** It is five tasks, and so minutes for a long one.
- A task that has been sent cannot move. So none is sent behind tasks of over 1 s, and a bulk task prefers a free worker to preempting another long one.
- Bulk tasks may take a reserved thread that stays free, but not reserved memory. Threads can be taken back between two steps, and memory cannot.

## The check

`InvariantChecker` observes every event in the scheduler's tests, and in the simulator for up to 16 workers, except in a search for a rate. It fails if a task waits for longer than the rule allows, if a needed value is discarded on a live worker, or if a task has no cost.
It does not judge retries that bypass placement, nor tasks that wait for a transfer or a larger batch. A new property test mixes tasks of 0 to 60 s with faults. Its first runs found three holes in the first version of the rule:

- A pool of one worker was exempt from the limit on sending ahead, but other workers return.
- A load beside a stalled holder, and an isolated retry, were not subject to that limit.
- A new rank took a task out of its queue and put it back, which restarted the measurement of its wait.

## When a load ends

| Option | Transfer over compute time in overload, limit 0.4 | Worst latency beside a slow link, limit 2 s | Merged jobs with scarce keys, limit about 400 |
|---|---|---|---|
| 0.5.0: with its task | 0.392 | 1.98 to 2.00 | 216 |
| When its keys are resident | 0.403 | 2.03 to 2.06 | Passed |
| The same, but the task's keys stay counted | Passed | 2.03 to 2.06 | Not run |
| With its task if that is short, but it defers no miss | Passed | Passed | 816 |
| **When its keys are resident, if its task takes over 1 s** | Passed | Passed | Passed |

These are existing simulations with little margin, and the differences may be no more than another order of the first placements. The last option leaves short tasks as they were, and the rule bounds the wait behind one that was underestimated.

## Cost

These figures include the fixes of F46 to F49. The highest rates of `bench simulate --find-max-rate`, in thousands of jobs a minute, for three seeds:

| Scenario | 0.5.0 | Now |
|---|---|---|
| `secure` | 76.8, 77.7, 76.8 | 76.4, 78.1, 75.4 |
| `tiny` | 876, 866, 881 | 866, 881, 881 |
| `scarce` | 360, 364, 354 | The same |
| `starved` | 197, 211, 225 | The same |

The simulation of `tiny` on 17 workers, which is mostly the scheduler's code, took 3% more processor time below saturation, and from 4% less to 5% more above it.

Real processes ran in alternating pairs on 8 to 10 cores of a machine that other work overloaded. `secure` had 4 tenants and 2 workers of 2 cores, and `tiny` 3 workers. No result was wrong.

| Run | Measure | 0.5.0 | Now |
|---|---|---|---|
| `secure`, 4,000 offered | Worker core-ms per job | 25.3, 25.4, 23.7 | 25.4, 24.0, 24.0 |
| `secure`, 18,000 offered | Thousands completed a minute | 16.8, 17.8, 16.4 | 18.3, 18.5, 18.5 |
| `tiny`, 60,000 offered | Worker core-ms per job | 0.63, 0.69, 0.70, 0.72 | 0.64, 0.72, 0.73, 0.73 |
| The same | Coordinator core-ms per job | 0.40, 0.42, 0.43, 0.41 | 0.41, 0.40, 0.42, 0.41 |
| `tiny`, 300,000 offered | Thousands completed a minute: the median and range of 14 | 229 (165 to 268) | 214 (161 to 269) |

**The last row decides nothing.** The load average was 80 to 200, and in the runs that were examined the jobs waited in the driver. The new build lost 9 of the 14 pairs, so it needs a repetition on an idle machine.
