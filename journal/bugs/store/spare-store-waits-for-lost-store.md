# A spare store is never promoted if another store restarts after the loss (F57)

**Found by** a tester of the storage (promise G7).

**How it showed.** One store was lost, and another restarted before the spare had finished, as in a power loss that one machine does not survive. The spare kept saying that it was taking the slot. The loss of a second machine stopped the cluster.

**Cause.** A promotion needed survivors that had copied both peers since their start, and one of those was the lost store. Inputs are exempt from the [in-sync set](../../decisions/in-sync-set.md), so a restarted
survivor may have an old disk, and the lost store an input's only copy.

**Fix.** No store knows which inputs exist, but the shards know which are needed. If only that condition is missing, the coordinator asks every shard for the inputs of the unfinished jobs that were admitted before the
copies were complete. It promotes the spare once that has each of them. Later inputs are on both survivors.

- An earlier upload that is not accepted yet delays the promotion until it is, or has expired, since only its client knows its parts.
- The shards are asked twice, and no tenant may have moved in between.
- A shard responds once its state is durable, because a job whose outcome is lost needs its inputs again.

| Option | Objection |
|---|---|
| Promote at once, since the lost disk counts as the one bad disk | The store may only be down. A promotion erases it, and a job would fail that could have waited |
| Wait for the longest job timeout | 24 hours |
| Record each input's name on the third store | One more write for every stored job |

**Cost.** None on the job path. The promotion waits while a shard has no leader, runs 0.5.0, or has over 20,000 such inputs. The rule is simulated, and not in the Spin model.

**Tests.** `SpareStoreTest.IsPromotedAfterAPowerLoss...` failed without the fix, with one shard and with two. `.WaitsWhileTheLostStoreHasTheOnlyCopyOfAnInput` fails if the inputs are not checked.
