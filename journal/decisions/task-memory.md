# One model of a task's memory

## Problem

Three places estimated a task's workspace, each in its own way. Admission compared one stage with the largest worker.
Stage grouping counted the values at a cut, but not the input, their copies or the other stages. Placement ignored the
workspace. Only the worker's figure was complete. So:

- a job that fit no worker was accepted and then failed;
- a plan that was cut because of its keys failed with 128 MiB of workspace, and took 424 MiB on default budgets of 76,
  although streaming would have fitted both;
- with two small workers and a large one, a part could alternate between the small ones until it failed;
- with the only large worker drained, its jobs waited beside small workers that could have streamed their keys.

## Decision

`plan::GetTaskMemory` is the only estimate, and the worker's leanest strategy needs exactly that figure. To make it
independent of the worker, that strategy uses one thread. The manifest is likewise indexed once, in `plan::Keyset`,
with sizes per key. The scheduler's one table of sizes had counted keys without a seed as seeded at admission.

| Question | Options | Choice |
|---|---|---|
| The input's size is unknown at admission, and ciphertexts without seeds take twice the plan's figure | Assume seeds and fail later; assume none and refuse jobs that used to run | Assume none, but stop adding the parse buffer to the step's memory, since they never coexist. The sum is then as before unless the input exceeds the largest step |
| For which part size to cut | The largest, which would stream a one-record job because a full part does not fit; each job's own, which divides demand and queues | The job's own, rounded up to a power of two. Equal cuts share one bound plan |
| How to cut | One greedy pass with the workspace as a veto, which cannot know the memory of the group after the cut | Cut by keys, then join each group that is too large with its cheaper neighbour |
| A task that no active worker holds | Send it to the largest, as before, where it fails in four attempts; leave it in its queue, where it blocks smaller tasks | Set it aside until the budgets change. It fails after 2 minutes without a large enough worker, drained ones included |

## Orderly stops and full stores

The scheduler counted every lost worker as a crash of the parts on it, so a rolling restart failed long jobs after four
workers. A marker file that the next start reports would arrive too late for the fourth, so a stopping worker says so
first and waits up to 1 s for the acknowledgment.

`DISK_FULL` was retried like a lost connection, 1,000 times. It now fails the job after four attempts in 14 s.

## A small job beside its tenant's huge one

All parts of a job are ranked when it starts, so a tenant's next job ranked behind them, and counted them at admission.
The first attempt ranked a job as if its tenant had no larger ones. In the simulator, that advanced virtual time by the
overtaking work but not the ranks of the huge job, which from then on preceded new work by that amount: a one-record
job took 1.28 s instead of 0.1. Each size class of a tenant is now a flow of its own. A tenant with a backlog in k
classes gets k shares, at most 5 ([now 7](../bugs/worker/small-job-behind-own-backlog.md)); dividing its weight would need ranks that change after they are sent to workers.

## Tests

`tests/scheduler/budget_test.cc` and the new cases of `recovery_test.cc`, `scheduler_test.cc` and `simulation_test.cc`
failed before the change, 12 in all. `ALargePartWaitsForADrainingWorker...` and the worker's two tests were written after it.
