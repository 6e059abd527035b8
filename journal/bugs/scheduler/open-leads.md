# Leads in the scheduler and the worker that stay open

| Lead | What it showed | Expected failure |
|---|---|---|
| A network's job fetched 30.8 GB for 1.1 GB of keys | Reproduced on one real worker with `--key-budget 56MB`: five dense layers share 70 MB of keys, and a part of 31 chunks fetched 4.5 GB. With 110 MB the job fetched 70 MB | `SharedBudgetTest.KnownIssueAStreamedTaskThatFillsTheWorkspaceFetchesItsKeysForEachChunk` |
| Frequent takeovers keep a long job from finishing | Reproduced with real coordinators and simulated workers: a task of 20 s did not finish through ten takeovers 15 s apart, and finished afterwards | `FailoverTimeTest.KnownIssueATaskNeverFinishesIfTakeoversAreMoreFrequent` |
| Large jobs wait for memory that is reserved for short ones | After one short job, one of two workers stayed idle for 10 s beside a large job's second part | `BulkTaskTest.KnownIssueALargeTaskWaitsBesideAWorkerThatOneShortJobHasReserved` |
| Scheduling a large batch of trees blocks the worker's loop | Not measured again. [The earlier figures](../../decisions/column-checks.md) are 0.07 to 0.4 s, and the call is still on the loop. A worker counts as failed or silent only after 2 s | None |
| K20: 43 failed jobs in `soak` at a load average of 650 | Not repeated. [An earlier run](../../decisions/results-0.3.0/many-machines.md#soak) on 13 machines verified all of 1.8 million jobs | None |
| K28: stalls of 24 and 28 s under six faults at a load average of 500 | Not repeated. Later, `thousand` verified 3.8 million jobs through nine single cuts with no gap above 3.3 s. A restart of all stores under that load left gaps of 27 and 36 s, which may be the same fault | None |

**The keys.** A task whose keys exceed the budget streams them once per pass and run, and a pass has as many chunks as the spare workspace holds. That was one here: 31 chunks in two runs fetch 62 times 70 MB.
A cut does not help, because every layer reads the same keys. Holding the chunks' values takes memory that the worker lacks, so a fix would spill them or keep part of the keys between passes. Neither was tried.
The task waited 0.1 s for keys in 32 s, so the cost is the stores' traffic.

**The takeovers.** A worker cancels its tasks and drops their values when it detaches, and the new leader knows neither. A fix needs the hello to list them, and the scheduler to adopt them. It was not tried.

**The reservation.** A bulk task holds its memory to its end, so the worker must be free before the next short job arrives. Lending it would make that job wait for the bulk task. See [national.md](../../decisions/national.md).
