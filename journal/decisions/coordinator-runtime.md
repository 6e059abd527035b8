# The coordinator on the runtime

## Problem

An active coordinator ran seven event loops and the session's two threads, with twelve periodic timers,
two of them every 20 ms. Its logic was callbacks, and it had 14 unit tests, none of admission, jobs,
generations or retention. Several outages needed new waits in the middle of those callbacks.

## Design

One loop runs coroutines. Pools parse plans and snapshots and write the outcome log.

| Part | Owns |
|---|---|
| `Coordinator` | Elections, health and the handover |
| `Term` | The gateways' links and the operator's calls |
| `Shard` | The tenants' durable records. It sees the scheduler only through `SchedulerLink` |
| `Dispatcher` | The scheduler and the workers' links; it implements that link |

The fence is one call, `CellSession::WaitUntilDurable`. It never finishes after a lost session, and the
end of a term cancels its callers, so no code handles a failed commit.

Every call of `SchedulerLink` that has a response is a task, so a shard could run elsewhere. There is one
shard, and no tenant moves.

| Choice | Alternative, and why not |
|---|---|
| Model etcd's two calls, and run the real election, checksums and commit log in simulation | Model the session. Simpler, but it would leave the fencing itself to the live tests |
| A job is a record in a table, and completions arrive as messages | One coroutine per job. A cancellation must record its outcome from outside that coroutine, and a task cannot destroy its own group |
| Admission numbers per tenant, deleted by range every 2 s | Per cell. One tenant's 24-hour job kept every tenant's abandoned uploads, and a model check of tenant moves deletes an open job's input with it |
| One archival queue per home group | One queue. A group without a quorum filled all 4,096 slots |

Early start is gone. It hid about 2 ms of a small job on an idle pool, and weakened "nothing runs before
acceptance" in five components. Its last version is in release 0.3.0.

## Outages fixed with the port

| Fault | Fix | Rejected |
|---|---|---|
| 102 admissions for plans of 66 MB, with no upload, took 9,006 MiB | The coordinator drops a plan's instructions and constant values when it parses it, parses at most four at once, and an admission holds no plan | Charging plans to the tenant: it would refuse what costs nothing now |
| Near the input quota, concurrent batches each stored a share and none finished | A batch of several parts reserves its size at its first admission | |
| A retry counted beside its earlier uploads, and was refused for good | The admission ends, its uploads are deleted at once, and the retry gets a new one | Not counting repeats: the quota would bound nothing |
| A client and later the coordinators were briefly 30 days ahead, and every new batch got `DELETED` for 23 days | The watermark's clock is the cell time plus the least offset of the wall clock over a whole window | Refusing identifiers from the future: it stops a hospital whose clock is wrong, and not the case where both are |
| One identifier from the future sent all later admissions to the archive, and escaped retention | Such identifiers are a separate range, and the sweep continues after the present | |
| Retention of 320,000 jobs filled the table of recent jobs, and other tenants were refused | A sweep holds one page of 500, and the limit refuses only tenants above an equal share | |
| 400 `GetPlan` calls a second copied 1,024 circuits each | The response has the one circuit | |

## Do the tests fail without the fixes?

The simulated tests were written after the port and cannot run on the earlier coordinator. Instead, one
temporary build disabled 22 mechanisms, one per run of the 36 tests. A test failed for 21.

| Disabled | Detected |
|---|---|
| The handover; its hold-down | Both |
| Dropping a plan's constants; one circuit per response | Both |
| The reservation of a batch; ending a retry's admission; the default quota's limit; input bytes after a takeover | All 4 |
| The watermark's clock; the range of future identifiers; their retention; one page per sweep | All 4 |
| The checks of result names, retired secrets and published outputs; spending the noise budget; committing usage | All 5 |
| Merging keeps results; merging waits for archival | Both |
| A takeover applies log segments; a checkpoint writes job records | Both |
| A checkpoint deletes removed records | No, but `CommitLogTest.EveryTakeoverReadsTheCommittedState` fails |

The tests of metadata checksums and alarms were not run with their fixes disabled.
