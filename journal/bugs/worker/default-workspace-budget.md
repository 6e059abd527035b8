# A task exceeded the default workspace budget (HANG-9)

## How it showed

An independent test of the known limits ran one product of long vectors on a worker with a key budget of 192 MiB and the default
workspace of 64 MiB. The worker grew by 525 MiB.

## Cause

Under the default, a task that did not fit ran alone with up to 4 GiB, which was charged to neither budget.

## Fix

Such a task still runs alone, but borrows its excess from the key budget, which evicts keys. Its own keys are streamed if they
no longer fit. Admission and stage grouping use the same limit: both budgets, less the largest stage's keys. Gateways fit plans
to the sum of both budgets, where they had assumed no limit.

Keys come from the limb pool and payloads from `malloc`, and each retains freed pages. Both return them when a loan starts or ends.

Treating the default like an explicit budget would be simpler, but would refuse tasks of a quarter of the worker's memory.

## Cost

A job that exceeds both budgets together now gets `EXCEEDS_BUDGET`, even if the machine has the memory. Evicted keys are fetched
again. On small workers, new plans may have smaller parts. Tasks that fit the workspace are unaffected.

## Tests

`KeyBudgetTest.TheDefaultBudgetsHoldUnderAMemoryLimit` sets `RLIMIT_DATA` on a real worker, fills its key budget, runs a task that
must borrow, and submits one that cannot fit. It also bounds the peak resident set. It failed without the fix, and so did
`BudgetTest.RefusesAJobThatWouldBorrowTheMemoryOfItsOwnKeys` of the scheduler.

## Two regressions of the fix

An independent test of the tenancy's and worker's fixes found both.

**A large batch was refused after an upgrade.** With a key budget of 20 MB, 8,000 records of `risk_score` got `EXCEEDS_BUDGET`
until the gateway's configuration was rewritten. Earlier releases wrote no `max_workspace_bytes` for default budgets, which the
gateway took for no limit. The main coordinator now sends the largest figure of its workers in
`CoordinatorToGateway.max_workspace_bytes`, and a gateway without the setting uses that. A plan that is fetched before any worker
has attached, or before the upgrade, is not fitted; such a batch must be encrypted again or get a larger worker.
Test: `LayoutTest.ALargeBatchFitsWorkersThatTheGatewaysConfigurationDoesNotDescribe`.

**Parts did not shrink.** With a key budget of 105 MB, `framingham` ran 1,000 records and refused 20,000. The gateway's limit is
an estimate of 70% of the budgets, and parts kept their full size if one chunk exceeded it. They now shrink until they need no
more than one chunk does, which lowers such a plan's `max_records`.
Test: `WorkspaceTest.PartsAreMinimalIfOneChunkExceedsTheEstimatedWorkspace`.
