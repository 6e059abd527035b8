# The job path: archive reads, and the flat shard

Both steps below are built. [provisional-jobs.md](provisional-jobs.md) has the shard's part of one commit per job, and [held-inputs.md](held-inputs.md) the gateway's.

## Problem

Outside its arithmetic, a job took 23 messages, four durable steps in series, 12.6 etcd mutations, 11 store changes (20 with four store groups) and 640
allocations on the coordinator's loop. A job of the scenario `tiny` cost 2.0 to 2.6 core-ms, and one shard stopped at 90,000 jobs a minute. Overload made each
job dearer, which lengthened the backlog:

- A retried identifier fell below `greatest_archived_id`, so its admission made a quorum read, even before a refusal.
- A deletion more than 4 s after the outcome found its job archived, read it back, and archived it again.

Separately, each result was deleted in every store group, so adding groups did not reduce a store's deletions.

## Step 1: fewer archive reads and deletions

A prototype on b65e0cf8 confined the loop to 16% of a core and offered 90,000 jobs a minute for 45 s. Its last 24 s gave:

| Prototype | Completed a minute | Loop µs per job | Archive reads per job |
|---|---|---|---|
| Unchanged, from 26,000 at first | 20,200; 22,400 | 410 to 510 | 0.8 to 1.5 |
| Identifier filter, deletion in one group | 26,000 | 360 to 380 | 0.6 to 1.0 |
| Also archival after 15 s | 35,700; 28,200 | 255 to 360 | 0 |

With four groups and no payloads, deleting in one group cut the stores from 316 to 147 µs per job.

### What differs from the prototype

| Question | Rejected | Built |
|---|---|---|
| Keyed and future-dated identifiers | A filter and a bound for all. These never raise the bound, so after a takeover a repeated request would run again, even if deleted | Always looked up |
| A full filter | Clearing it, which sends every retry to the stores at once | Two sets of 900,000 hashes. Dropping the older raises each tenant's bound to its greatest identifier there |
| The delay | 15 s for all, with a log retention of 18 s. A takeover would read three times as much log, and 1,000,000 jobs a minute would reach the limit of recent jobs | 4 s. For 15 s after a late deletion, the tenant's undeleted jobs wait 15 s |
| Copies in other groups | A new field in the worker's report and the job's record | A result that a full group has refused gets the suffix of a redirected write. A job that finished before the shard started is deleted in all groups, since an earlier release may have run it |

The design had two further gaps. `AddFutureId` replaces a range that has passed, and an earlier term's identifiers in it are above the inherited bound. The
scan for jobs that etcd has lost starts at `greatest_archived_id`, which may have risen since the takeover. Both now raise the bound. A tenant's move restarts
the shard from its records, which sets the bound as a takeover does.

`ArchiveReadTest` has these cases, except the scan's. Removing the lookup of keyed or of future identifiers, the inherited bound, the bound of a replaced range,
the suffix or the postponement each failed a test.

### Measurements

These are from one machine of 32 cores at a load average of 45 to 120, so they are weak. No result was wrong. "Before" is 152d99de. They cover the whole step: its three parts were measured
separately only in the prototype.

`keylease bench run --scenario tiny --store-groups 4 --rate 60000 --warmup 6 --duration 10 --no-pinning`, alternately, with seeds 1 to 3. Only the deletions differ here. The
gateways' code is unchanged, so their cost shows the machine's noise.

| Core-µs per job | Before | After |
|---|---|---|
| Stores | 1,700; 1,600; 1,600 | 1,500; 1,200; 1,600 |
| Coordinators | 434; 385; 398 | 376; 332; 419 |
| Gateways | 584; 470; 461 | 525; 412; 551 |
| Stores over gateways | 2.9; 3.4; 3.5 | 2.9; 2.9; 2.9 |

For overload, `tiny` offered 60,000 a minute for 40 s to four workers and one group. Signals paused each coordinator so that it got 10% of a core for the first 31 s. The two builds ran simultaneously.

| | Before | After |
|---|---|---|
| Jobs verified, of 40,000 | 24,091; 25,980; 24,388 | 25,649; 25,992; 26,580 |
| Coordinators, core-µs per job | 334; 319; 297 | 264; 270; 268 |
| Stores, core-µs per job | 694; 739; 706 | 559; 584; 612 |

So an overloaded job costs the coordinator 10 to 21% less, and the stores 13 to 21% less. The gain in completed jobs, 0 to 9%, is far below the prototype's 1.3 to 1.8 times.
The run was shorter and included 9 s without the limit, and the cause of the difference was not determined.

## Step 2: the flat shard

The design: a job is one record of about 200 bytes in an array, with indexes for tenants, plans and certificates. A gateway sends one frame per flush, the shard needs no
coroutine per job, and a commit is one mutation that also is its jobs' audit events and usage. Together with direct payloads, a prototype's loop fell from 300 to about 50 µs
per job at 120,000 a minute, and to 9 to 13 µs at 1,000,000, plus 19 for the scheduler. Its whole `tiny` job cost 1.12 to 1.31 core-ms at 180,000 with flat records alone, and
0.63 to 0.66 with direct payloads, provisional jobs and packs.

| Rejected with that prototype | Reason |
|---|---|
| A replicated log instead of etcd | etcd takes 0.35 cores at 50 commits a second, which is 22 µs per job at 1,000,000 |
| Worker leases, sampling, or a partitioned scheduler | They save 19 µs, and give up global fair shares |
| Several shards per process | One loop suffices |
| One `fdatasync` per store commit | At most 1 ms when idle, and no clear gain in CPU time |

### Profile

After step 1, `tiny` at 100,000 a minute cost the coordinators 305 µs per job, the gateways 457, the workers 536, the stores 676 and etcd 188, in one run. Before it,
`coordinator_benchmark 1 3000 200 8` saturated the loop at 341,000 a minute, at 161 µs each. The leader's 2,954 samples with call graphs divide as follows.

| Part, with its callees | Share |
|---|---|
| TLS and sockets, which carry 8 kB of inline payloads per job | 12% |
| `AdmitJob`, of which `GetNoiseCharges` is 1.5 | 10.5% |
| Parsing and serializing messages | 7% |
| `ShardSession::WriteBatch`, of which `CommitLog` is 4.6 | 6.5% |
| `CompleteJob`; `AcceptJob`; `DeleteJob` | 4.6; 4.2; 3.3% |
| The coroutines that schedule, announce and await a job | 5% |
| The scheduler | 4.5% |
| `ArchiveBatch` | 4.2% |
| The three routing layers themselves | About 2% |

By library, jemalloc takes 12%, `memmove` 6%, `memcmp` 5% and protobuf's runtime 7%.

**Wrong guess.** That the flat shard could land in pieces, largest first. No piece exceeds about a tenth of the loop. One usage record and one audit record per tenant and commit
would remove up to 8 of the 12.6 mutations, but only an estimated 5% of the time, since a transaction already is one etcd segment. The gain needs the protobuf records and string keys to leave
every stage, and so the scheduler's interface and the gateway's messages to change with them. Direct payloads and provisional jobs change the same interfaces, and merge
admission, acceptance and outcome, so the flat shard should be built together with them.

### What was built

The last design before it is in commit 6e40fe88.

| Before | Now |
|---|---|
| A task per request through `Term`, `ShardHost` and `Shard`, and three more per job | `Term` passes a job's request to `JobMachine`, which never waits. If a plan, a lookup or the scheduler's decision is missing, the machine names it, and only then does `JobManager` start a task, load it and apply the request again |
| `Admission`, `OpenJob`, the record's flags and the archiver's sets | One slot per job, from admission to archival. A finished job is its serialized record and six numbers, so a read or a deletion parses nothing |
| A waiter on the session per response | One per commit. Responses, log lines and dispatches queue behind the open batch |
| 12.6 mutations per job | One per commit, with records, deletion marks, each tenant's audit events and its usage |
| A task, a future and a callback per deletion in the stores | One request per group and 1,024 deletions |
| A request per deleted job | One per call, for the jobs that are in memory |

Every other request goes from `Term` to `Shard` in one task. `ShardHost` sees a request only if its tenant is moving or has left, and otherwise runs the moves. The three classes remain, since each has its own lifetime: an election, a set of owned tenants, and the interval between two moves. `SchedulerLink` remains, because other shards reach the scheduler through it.

**A batch is a log over the old keys.** It holds puts, appends and deletions of the records that earlier releases wrote one by one. So their metadata opens without a migration, and moves and
the reconciliation after a loss never see a batch: a takeover and a move first give every record its own key. After 5 s a checkpoint does that for the few records that still depend on a batch.

| Question | Rejected | Built |
|---|---|---|
| Fewer mutations | Only merging usage and audit events per tenant. It leaves three mutations per job, an estimated 21 allocations and 5 µs | Batches |
| One batch per tenant | It keeps a move's export simple, but with 400 tenants a commit again has a mutation per job | One per commit |
| The order among other commits | Flushing at each wait, which splits batches under load | The session reserves the open batch's position. Any other commit seals it and joins it, so a tenant's record never has the usage of a job that etcd lacks |
| A takeover's batches | Inheriting them, which gives the reconciliation a second format | Rewriting their live records, at most those of the last 5 s |
| The gateway's frames | A fixed binary entry per job | Protobuf entries as before. A response carries the stored record's bytes |

### Measurements

`keylease bench run --scenario tiny --rate 1200,120000,640000 --warmup 5 --duration 6 --drain-timeout 3 --store-groups 3 --gateways 4 --workers 10 --no-pinning` ran alternately on an otherwise idle
machine of 32 AMD EPYC vCPUs, for 6e40fe88 and 0652c4be. The second has the flat shard, provisional jobs, held inputs, jemalloc in the gateways and a driver with several threads, so these are their joint gain.
No result was wrong.

| | Before | After |
|---|---|---|
| p50 at 1,200 a minute, ms | 14.5; 15.7; 14.5 | 9.7; 9.5; 8.8 |
| p50 at 120,000, ms | 69; 72; 70 | 30; 29; 29 |
| p99 at 120,000, ms | 97; 99; 94 | 48; 44; 43 |
| Verified at 640,000, of about 119,000 | 70,658; 67,140; 73,938 | 117,616; 119,309; 119,309 |
| p99 at 640,000 | Infinite | Infinite; 1.01 s; 0.26 s |

The host kept the three later runs waiting for 93, 25 and 4 core-seconds, and the earlier ones for at most 6.

`coordinator_benchmark 1 1500 8 5 HOLDS_INPUTS 64` has stub gateways and workers, and separates the two changes. It ran alternately on a machine with a load average of 50 to 120, and never saturated the loop.

| | Loop µs per job | Jobs a minute |
|---|---|---|
| The flat shard, with stored inputs | 66; 52; 70 | 445,000; 561,000; 400,000 |
| Also provisional | 56; 37; 55 | 550,000; 855,000; 526,000 |
| The same with 200 and with 1,000 workers of one thread, once each | 106; 101 | 320,000; 386,000 |

**Many workers cost about 50 µs more per job**, because no two tasks share a write or two reports a read. One loop therefore cannot serve `thousand` at 1,000,000 a minute. The prototype avoided that by sending tasks through the
gateways. Here tasks stay on the scheduler's links, which keeps one route for retries, cancellations and merged tasks. Moving those links' sockets to other threads would remove the cost without a change of protocol.

**With the real programs, the target of 40 µs is missed.** At 600,000 `tiny` jobs a minute the loop was busy for 0.83 of the time, which is 83 µs per job ([gateway-loop.md](gateway-loop.md)). So it still limits the rate.
Under overload, six profiles agreed within two points: 42% in our own code, where no function exceeds 1%, 14% in the kernel, 11% in jemalloc, 11% in libc, 7% in protobuf, 6% in OpenSSL and 3% in Zstandard.

**Wrong guess:** that small frames explain the difference from the stubs. A token bucket limited every busy link to one message in 2 ms, as in the prototype. It ran alternately with db22e813 at 700,000 a minute, with the options
above, while the host withheld 140 to 390 core-seconds per run. It was not kept.

| | Without | With |
|---|---|---|
| Coordinators, core-µs per job | 125; 111; 124 | 124; 121; 119 |
| Completed a minute | 404,000; 444,000; 325,000 | 349,000; 318,000; 338,000 |

Some of those profiles had writes and reads of the archive, so the driver's deletions were later than 4 s. A job that is kept still takes a task and an object of its own. That cost was not measured.

**A takeover under load.** In the same six runs, the leader was killed at 480,000 a minute. The next term started after 2.3 to 2.5 s, with the rewriting of the batches. No result was wrong. Three runs finished every job, with p99 of 4.7 to
8.4 s. The three most disturbed ones still had 14 to 15% of their jobs open 8 s after the end.

**The target of 20 allocations is missed.** `coordinator_benchmark` with a counting allocator made 137 per job on the loop, against 640 before. By reading, they divide as follows.

| Where | Allocations |
|---|---|
| The scheduler, of which the `Task` message has 35 | 51 |
| Parsing the request, the worker's report and the deletion | About 25 |
| The open job's `JobRecord`, which the scheduler shares | About 25 |
| The archival: parsing the record, and the stores' requests | About 35 |

Protobuf 3.21 frees a submessage when its parent is cleared, and an arena does not hold the bytes of a string, so reusing messages saves few of these. Reaching 20 needs hand-written encodings on the links
to gateways, workers and stores. The allocator is 12% of the loop and protobuf 7%. That was not built.

**A changed test.** `OverloadThroughputTest` gives the coordinator simulated costs per callback and per byte. With the costs of 1,000 µs and nothing, the shard now completed 35,000 jobs a minute instead of 8,000, because
a larger batch needs no further callback, so the test no longer overloaded it. The costs were raised until the capacity was 8,000 again. The limits are the same.

[packs.md](packs.md) has the next step.

## Rules in 0.5.0

One state machine without I/O holds every recent job as a flat record. All changes of jobs, audit events and usage between two
transactions are one **batch**, and a transaction is one compressed log segment. Only a record that outlives its batch by several seconds
becomes an etcd key, so etcd's work follows transactions and not jobs. A new leader verifies a checksum of all records, and gives
each record in a batch its own key.

A finished job moves to the stores' archive after 4 s, or after 15 s if its tenant has recently deleted jobs between those times. An admission
reads the archive only if its identifier may be there: it matches a filter of the last 900,000 or more archived jobs, is no newer than an
archived job that the filter lacks, comes from an idempotency key, or lies among archived identifiers from the future. The filter starts empty
after a takeover or a move. Archived jobs that failed or were cancelled have an index, which a shard rebuilds after an upgrade or a restore.
