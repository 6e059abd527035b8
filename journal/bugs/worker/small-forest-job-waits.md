# K17: a default forest's small job waited for its large one

**Found by** the authors of [the trees' layouts](../../decisions/tree-ensembles.md#not-solved), who documented it as a limit. On one worker, a job of 3 records stayed queued for over 7 minutes beside one of 256.
On 0.5.0 with four threads and a key budget of 12 GB, it was still queued after the 90 s that this repetition waited.

**Causes.** There were three, one behind the other.

1. The two tasks need 0.72 and 2.45 GB, and tasks share 2.94 GB of the workspace. Meanwhile 47 MB of the key budget were in use.
2. The large task [counted as a load](../scheduler/long-task-blocks-key-loads.md) to its end. That was the unknown second cause.
3. Its plan of 300 MB [shut out the other plan](large-plan-blocks-other-plans.md).

**Fix** of the first. A task that does not fit beside a bulk task extends the workspace into the key budget, if it is short or has at most a quarter of that task's length. The key cache charges the loan, so P5 holds.
The workspace returns what its leases do not need whenever one ends, and its constants then move to the victim cache. The scheduler counts the same memory.
As for an oversized task, only a default workspace grows: an operator who states `--workspace-budget` has stated a limit.

**Tests.** `BulkTaskTest.AMuchShorterTaskBorrowsWorkspaceFromTheKeyBudget` of the scheduler, and `AMuchShorterTaskExtendsTheWorkspaceIntoTheKeyBudget` of the worker. Both failed on 0.5.0.
With the real forest, two small jobs took 24 and 20 s while the large one ran, on a machine with twice as many runnable threads as cores. Their errors were 0.0005 and 0.0011.

**Cost.** The loan may evict keys. The large job is no faster: it is one chunk, estimated at 348 s for one run on one thread.
