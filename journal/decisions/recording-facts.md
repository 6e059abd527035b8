# The shard records its facts, and no lock waits for the stores

## The problem

[The ledger](ledger.md) had two kinds of writer, and both followed a request. The coordinator added a generation after a successful reply, and the operator's
command added everything else after its call. So a fact missed the ledger whenever its caller ended first ([F33](../bugs/coordinator/fact-misses-ledger.md)), a kind of fact
that no request returned was never recorded ([F34](../bugs/backup/restore-renews-later-target.md)), and [errors counted as success](../bugs/coordinator/failed-ledger-write.md).

## The decision

**`FactRecorder` follows the commits.** `Registry::CommitTenant` marks the tenant, and one task extracts the facts from the record, waits until etcd has it, and adds them to
the replica. One function, `ExtractTenantFacts`, says what a record implies, for the coordinator, the commands and the backup. A Shard marks every tenant when it starts, so a
crash or a move between the commit and the entry needs no code of its own.

| Option | Result |
|---|---|
| Record the generation in `RetireGeneration`, as the review proposed | Not built. It runs only for a second generation, and leaves revocations, deletions and withdrawals to a command that can be killed |
| Record before the commit, like the generation log | A leader's crash would make a valid record appear rolled back, and cost the tenant its keys |
| Record once the stores have the record | Exact after a loss of metadata. But while store group 0 is down, a generation runs jobs and is in no ledger |
| **Record once etcd has it** | Chosen. If the metadata is then lost before the stores have the copy, the tenant must run `keys generate` again |

The recorder's own entries do not trigger `ReapplyLedger`. The lists of key restrictions drop their oldest entries at 1,024, so by reading, a record and a ledger that
differ at that limit would have exchanged one entry for ever.

**The check** is `LedgerHistoryTest.EveryCommittedFactReachesEveryFile`. Each of 24 seeded histories has 30 rotations, revocations, deletions, changes of periods and moves, which are abandoned after
1 µs to 1 s, beside crashes, unreachable stores and disks that refuse reads and writes. Afterwards every coordinator's file must have the facts of every record, and no record may appear
rolled back. The comparison does not use `ExtractTenantFacts`. On 0.5.0 its first seed fails.

## Calls and locks

An operator's call used to run in the term until it finished, because some of its steps must not stop halfway. Now the call ends with its caller, and only the steps from a commit to its
publication run in a task of the host or the term. A flush runs without the lock. A move cancels it, and the new Shard flushes again.

| Option for the flush | Result |
|---|---|
| A timeout on the flush under the lock | Not built. The backup repeats its call, so a revocation would still wait for each timeout |
| Only cancel with the caller | Not built, for the same reason: a backup that nobody kills holds the lock for 60 s |
| **No lock, and repeat after a move** | Chosen. Frequent moves delay a flush, but a backup refuses to overlap a move anyway |

## Cost

One synchronized write on each coordinator per changed fact, now also for a certificate, a deletion, a withdrawal and a target's first published output. The commands caused those
writes before, except the last. A move extracts the facts of all tenants of both shards again. None of this was timed.
