# F46: a plan above the budget for plans shut out every other plan

**Found by** a tester of the system's limits. Beside a task with a plan of 35 MB, on a worker that keeps 32 MiB for plans, another tenant's rolling sum did not start for up to 125 s. Three of four threads were idle.

**Cause.** `ObjectCache` admitted no load while the leased objects filled its budget, and a task leases its plan to its end. The scheduler knew nothing of that budget. Manifests and the tables of custom rings had the same rule.
The task was also estimated at 1/37 of its time, because its constants did not fit and were encoded for every chunk. So it was no bulk task, and looked stalled.

**Fix.** The catalog is no longer a resource for which a task waits behind a running one.

- Large objects leave an eighth of each budget to small ones, whose requests overtake a large one that waits.
- When a request has waited for 0.1 s and would get a thread, the running tasks charge their objects to the workspace instead. Only running tasks hold such a charge, so it cannot deadlock. A waiting task counts in the catalog's budget as before, so every object stays charged somewhere.
- The estimates of the scheduler and the worker include the encoding of constants that do not fit.

**Rejected** without a prototype:

| Option | Why not |
|---|---|
| Tell the scheduler the budget | On one worker, the small job would wait in the scheduler instead |
| Charge a load that does not fit to the workspace or the key budget | A waiting task would hold memory that the task ahead of it may need in full |
| Exempt an object while any of its tasks runs | Its waiting tasks would hold it uncharged afterwards |

**Tests.** Both of `RunningLargePlanTest`, which failed on 0.5.0. In the tester's script, the small job takes 0.03 s.

**Cost.** Large plans share seven eighths of the budget. A plan whose charge has moved can displace cached constants.
