# Review of the servers

Model-reviewed: a model that wrote none of the code read `src/{common,coordinator,gateway,metadata,store,worker,daemon}`,
most of `src/deployment`, and the tenant-facing and coordinator `.proto` files. No person has reviewed
it. The findings come from reading; the sizes below are calculated, not measured.

No path was found to a wrong answer, to a broken P3 or P4, or to another tenant's objects.

## Fixed

| Finding | Consequence | Test |
|---|---|---|
| A `replica.json` with an added field failed to parse, so its version read as 0 and it counted as corrupt | Starting an older release **erased the store**, on all three replicas alike | `RefusesADirectoryOfAnotherVersionOrGroup` |
| RocksDB's `InvalidArgument` counted as corruption. `DB::Open` returns it for unknown column families and unsupported options | The same erasure, after a change of Keylease or of RocksDB | `AnIndexWithAnUnknownColumnFamilyIsNotErased`; `IndexThatLacksFilesIsRebuilt` shows that real damage is still repaired |
| A takeover read pages of 8,192 records. etcd limits a page by count, gRPC by bytes | With 128 MiB in one page (about 400 jobs of 2,048 parts), no coordinator could ever lead | `TakesOverRecordsThatTogetherExceedOneMessage` |
| A job part was parsed before any check. An empty value is 2 bytes, and about 100 once parsed | One call could allocate 6 GB on a gateway | `APartWithExcessFieldsIsRefusedBeforeItIsParsed` |
| Results, listings and deletions were not charged to the gateway's quota, and a charge ended before the response was sent | 32,768 concurrent reads of an 8 MB result were admitted | `PendingListingsAreChargedToTheTenant`; none for results and deletions |
| Each abandoned key upload added to the tenant's record until the stores deleted its keys | While a store group was down, the record could pass the 8 MiB commit limit, which ends the term | `AbandonedKeyUploadsDoNotGrowTheTenantRecordWithoutLimit` |
| An admission could be renewed forever | One tenant stopped the collection of all abandoned inputs. The limit is now 24 hours | None |
| A job that was cancelled, deleted or expired in the batch of events in which it succeeded recorded no result and no losing attempt | Its result objects were never deleted | None: the order cannot be forced from outside |
| A generation floor without a command reset a worker's eviction policy | Wrong policy until the next command | None |

With the fixes undone, each regression test above failed; the takeover test did not end within 70 s.

Holding a charge until the response is sent needs a reactor of our own, whose `OnDone` gRPC does not
run inline. Its CPU cost was not measured.

Duplicates that became one: five CPU counters, three computations of a prefix's end, two cache
loaders, two random incarnations, two periodic threads, the list-limit check, the missing-keys error
and three hand-written descriptor closers. The accessors of the cluster and session classes now have
a verb. `duplicates --most 40` reported only similar declarations in these directories; all of the
above were found by reading.

## Not fixed

| Finding | Why it matters | Remedy |
|---|---|---|
| gRPC receives and parses a request of up to 128 MiB before the quota sees it, and streams are unlimited. Empty repeated elements grow 20 to 30 times | A tenant with a valid certificate can exhaust a gateway's memory. A gateway has no state, so no data is lost | Raw methods that charge, and count fields, before parsing |
| No limit on a tenant's request rate, stored bytes, replaced circuits or uncommitted keys | One tenant can fill the stores or keep the coordinator busy | Per-tenant quotas |
| Receipts are checked for form, not against the stores | A forged one gives an accepted job that fails, with a record of up to 300 KB in etcd and no upload | Sign receipts |
| The attach streams merge messages without a size limit | A burst above 128 MiB closes a gateway's stream, and all its calls are retried | Start a new message at a size limit |
| `GetPlan` and `GetCircuit` release their charge before the response is sent; `UploadKey` has no idle timeout | Slow clients hold threads and memory. Two tenants can hold a gateway's whole quota | Callback methods with deadlines |
| `recover-metadata` can lose the newest epoch, and tickets then repeat below a tombstone | Submissions get `UNAVAILABLE` until the coordinator has been restarted past the lost epoch | Raise the epoch in a forced recovery |
| The frame server starts a thread per connection before the handshake | Store and worker ports must not be reachable by tenants | Limit pending handshakes |
| Retention compares wall clocks | A coordinator whose clock is far ahead deletes results early | Refuse to sweep on a large skew |
| `PoolSnapshot.retried_task_count` and `open_work_us` are written and never read | Dead fields | Show them in `cluster status` |

## Kept on purpose

- `EventLoop`, `Strand`, `ThreadPool` and `ThreadSet` differ: timers, no thread of its own, ranks, and
  one thread per connection.
- `AwaitResult` waits without limit; `PendingResult` can be interrupted, and its callback may outlive it.
- The blocking `StoreClient::GetByName` has callers only in tests.

## Checked against documented behaviour, without a finding

- etcd: no key is written twice in a transaction; a retry after a timeout recognizes its own write;
  nothing relies on leases, watches or serializable reads; a takeover's read is confirmed by a write.
- gRPC: one outstanding read and write per stream; a client hold covers writes from other threads;
  a server stream finishes once, after its last write; no handler of the callback API blocks.
- RocksDB: acknowledged batches are synchronized after their content; iterator status is checked;
  upper bounds outlive their iterators; column family handles are freed before the database.
