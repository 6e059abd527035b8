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
a verb. A search for similar code reported only similar declarations in these directories; all of the
above were found by reading.

## Fixed after the first release

The designs and measurements are in tenant-limits.md.

| Finding | Fix | Test |
|---|---|---|
| A coordinator whose clock is far ahead deleted results early | A retention period must also pass in cell time | `RetentionIgnoresACoordinatorsClockThatIsFarAhead` |
| `recover-metadata` could lose the newest epoch, and tickets then repeated below a tombstone | The first leader after a recovery skips 100,000 epochs | `TheOverrideNeverRepeatsAnEpochThatItLost` |
| gRPC received and parsed up to 128 MiB before the quota saw it, and streams were unlimited | Raw streams, charged at their headers; fields are counted first; receive buffers are bounded | `ARequestWithExcessFieldsIsRefusedBeforeItIsParsed`, `CallsThatSendNoRequestAreChargedToTheTenant`, `ACallAboveTheServersBufferLimitEndsAsUnavailable` |
| Found on the way: servers accepted compressed requests, whose size is known only after expansion | Compression is refused | `ACompressedRequestIsRefused` |
| `GetPlan` and `GetCircuit` released their charge before the response was sent; `UploadKey` had no timeout | Every call holds its charges to its end, and has a transfer timeout | `AStalledUploadAndAnUnreadResponseAreCancelled`, for the timeout |
| Two tenants could hold a gateway's whole quota | A tenant gets half of what the others leave | `TenantsAtTheirLimitsLeaveMemoryForAnother` |
| No limit on request rate, stored bytes, replaced circuits or uncommitted keys | Four quotas per tenant | `TenantQuotaTest`, `RateLimiterTest` |
| Receipts were checked only for form | An HMAC under a key of the coordinator's term | `OnlyASignedReceiptIsAcceptedAndByEveryGateway` |
| The attach streams merged messages without a size limit | Lists of requests and responses are split at 32 MiB | `ABurstAboveTheMessageLimitArrivesInOrder` |
| The frame server started a thread per connection before the handshake | At most 256 handshakes | `SilentConnectionsOccupyALimitedNumberOfThreads` |
| `retried_task_count` and `open_work_us` were never read | `cluster top` shows them | `OperatorCommandTest` |

The tests for retention, the epoch, the burst and the handshakes were also run with their fixes
undone, and failed.

## Not fixed

| Finding | Why it stays |
|---|---|
| The receive buffers' limit is shared, so a tenant that fills them gets other tenants' calls cancelled too | gRPC reveals neither a message's size nor its progress before it is complete. Clients repeat the call on another gateway |
| A tenant may run as many compilations as its memory share allows, about 128 | They cost time, not memory or data. Each has a work budget and its outcome is cached |
| The number of a tenant's connections is not limited | gRPC offers no per-connection hook with the peer's identity |
| One worker's command or report is not split | It is one nested message, whose size follows the worker's tasks and cache |
| 256 silent connections delay new connections to a store or worker | Established connections continue. Those ports are not meant to be reachable by tenants |
| Recovering twice from the same old disk repeats the epochs after the first recovery | Nothing in that log shows the first one |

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
