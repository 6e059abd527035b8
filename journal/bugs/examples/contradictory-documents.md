# PROM-22: the documents contradicted each other or the code

**Found by** a comparison of the documents with the promises.

**How it showed.** In eleven places, two documents, or a document and the code, said different things.

**Cause.** A promise is stated once in general, and its special cases were written later on other pages.

**Fix.** Each case was compared with the code. A document changed only where it misdescribed the code without promising
more, or contradicted a stronger promise. No promise of docs/guarantees.md was weakened. The cases marked **stays** are
exceptions that the documents state.

| Item | The code | Decision |
|---|---|---|
| A lost quorum | With one store down and one restarted, or two metadata nodes down, `job result` gave `UNAVAILABLE` | The recovery table named only writes, and now names reads. G7 holds, because its assumptions exclude both cases |
| Published outputs | A restore marks every secret of the backup as exhausted | G8 holds. keys.md now says so, instead of only advising new keys |
| Weights and deletions | A subscriber receives no weights, but chosen inputs reveal a linear model. Plans and backups outlive a deletion | No change: both statements are true, and G10 covers new jobs, stores and workers. A tenant's deletion [now reaches](../coordinator/deleted-tenant-remains.md) a store's `set-aside/`, unless that data may be another cluster's |
| Idempotency keys | After a failed or cancelled job, the key gives a new job. After a deletion it gives `DELETED` | `DELETED` follows from G3. G1 says the same job, and commands.md promises a new one after a failure. Both cannot hold, and a key that keeps a failed job was [itself a bug](../client/corrupt-key-result.md), so the code **stays**. A key has at most one job that succeeds |
| Draining and retention | `drain_timeout_s` and `--retention` are off by default | A retention period is a deletion that the operator has ordered, so G3 holds. operations.md now gives the default under which G4 holds. A nonzero `drain_timeout_s` ends jobs sooner than G4 says. It **stays**, because the operator orders that, and existing topologies may set it |
| Clients of 0.3.0 | New files, operations and plans need a new client | The changelog keeps the promise, and lists each case as an upgrade step. Each exception **stays**: an old client cannot make the generation that follows a restore without complete logs, a target that it creates after `--immediate` counts as withdrawn, and some circuits are now refused |
| Noise | An exact `round` removes the added noise. Nothing requires `publish` for a ward's circuit | The rounded value does not depend on the secret, which is the purpose of P3; circuits.md now says so. Only the hospital knows whether it returns outputs to a ward, so keys.md tells it to set `publish` |
| `DEADLINE_EXCEEDED` | A job's timeout is an error in its record, and no failed call. `run` then exits with 75, and a repetition makes a new job | gateway.proto is right, and python.md gives the difference. The error table now has all codes. That message advised `job result`, which cannot succeed, and no longer does for a job that has failed (`tests/cli/job_timeout_test.cc`) |
| Cancellation and forks | Cancelling an `AsyncClient.run` cancelled a job without a key, and left one with a key queued | python.md said that it always cancels. That contradicted G1, since a repetition would get another job, so it now gives the rule of timeouts and C++. A forked child gets the documented error |
| Slow links | A connection's age ends no call. A call may wait 600 s in all for its client, and a key is one call | A key of 512 MiB needed 7.2 Mbit/s, although "uploads finish on slow links". [Fixed](../client/slow-link-upload-times-out.md): a call that makes progress outlasts the timeout |
| Shared hosts | `configure` exempts only a pair of nodes that an initialized cluster already has | The changelog and operations.md now both say this |

**Cost.** None.

**Test.** None was added, because only documents changed. The lost quorum, `DEADLINE_EXCEEDED` and the cancellation were tried on a local cluster, and the others
were read in the code.
