# Which constants and checks a worker keeps

## Problem

In [`national`](national.md), 40% of the arithmetic ran under a [linear check](linear-check.md), and almost none of the clinical scores. A temporary log of every task
on one worker with five tenants showed that their checks were not evicted: they were never built. One of 9 attempts succeeded.

| Task | Estimated ms | Largest step, MB | Live between steps | Constants | Check |
|---|---|---|---|---|---|
| Framingham | 102 | 126 | 40 | 24 | About 100 |
| NEWS2 | 127 | 90 | 26 | 28 | About 130 |
| CKD-EPI | 151 | 110 | 35 | 41 | 159, of which 48 for remainders |
| XGBoost, one chunk | 52 | 71 | 18 | 108 | 18, of which 14 |

- A build reserved 122 MB for a tape, and counted all three results of each product as dense weights, although two are multiples of the table on all but the dropped primes.
- Each task held its largest step's scratch space from its admission, also while it waited or was preempted.
- Each build that found no memory doubled the uses until the next, for as long as the plan stayed in use.
- An explicit workspace budget turned the [victim cache](victim-cache.md) off. After one worker's outage, `secure` stayed at 77% under checks with 4 GB of key budget free per worker.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Scratch space | Reserving at each step: compute threads would wait for the loop, and tasks that hold live values could deadlock. A charge per thread of the largest step: one bulk task would multiply it | A task holds its live values. The rest of its step joins **one charge for the worst set of steps that the threads can run at once**. Admission stays one decision, and the compute queue is unchanged |
| A build's charge | Charging as it grows, which can fail after the work is done | A pass over the tape finds the dense limbs. Over 2,500 builds in the tests, the checks took 99.8% of that bound |
| Eviction | LRU, which a cycle over more entries than fit defeats | The lowest saved time per byte, with a decay of 10 s. Uses count while an entry is absent too |
| Admission | Only a count of uses | Also, the check must fit beside the recent peak of scratch space and all entries of more than half its value |
