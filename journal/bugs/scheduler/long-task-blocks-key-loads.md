# F45: a long task that had loaded its keys stopped all other loads on its worker

**Found by** a tester of the system's limits. Two workers of four threads each ran one long task. A third tenant's job of one record stayed queued for 28 s or more, beside six idle threads.

**Cause.** A task that lacked keys counted as a load until its computation ended, and a worker loads for one miss at a time. The same count held back isolated retries and a rotation's prefetch, and hid the task from late binding.

Looking for the same mistake found four more waits beside free threads:

| Wait | Cause |
|---|---|
| A miss behind a resident queue that could not run | `DefersMiss` and `HasSpaceFor` counted a queue whose next task did not fit beside a bulk task |
| A backlog beside a worker with one long task and three idle threads | A copy cost three times that worker's mean backlog, which decaying waste never paid |
| Four long parts on one thread, beside three idle workers | Late binding and batching sent them all to the only holder, and a task that was sent cannot move |
| A retry beside a streamed task | That task is a load to its end |

**Fix.** A long task becomes a running one when its keys are resident. No task is sent to wait behind tasks of over 1 s. `FreeWorkers` bounds every remaining wait by the time of a load. See [the decision](../../decisions/work-conservation.md).

**Tests.** The five of `WorkConservationTest`, each of which failed on 0.5.0, and `InvariantChecker`. The tester's script passes.

**Cost.** A worker whose threads all run tasks of over 1 s gets its next task only when one ends, so a round trip and the read of an input no longer overlap with them.
