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
