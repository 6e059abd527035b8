# Limits on tenants

The review of the servers (review-servers.md) found that one tenant could exhaust a gateway's memory
or fill the stores, and two ways to lose or block data. No fix was allowed a measurable cost per job.
Measurements are from a shared 32-vCPU guest with a load average near 50.

## A gateway's memory

gRPC calls a unary handler only when it has received and parsed the whole request.

| Option | Verdict |
|---|---|
| Raw unary methods | Charge before parsing, but a request that never completes stays invisible: no count, no timeout |
| Raw streaming methods, which look the same on the wire | Chosen. The handler starts at the headers and decides whether to read |
| Reserve 128 MiB for each pending read | Exact per tenant, but 8 reads fill a tenant's share, and one paused client would block its other clients. Not built |
| A header that declares the size | gRPC has no receive limit per call, so nothing enforces it. Not built |
| gRPC's `ResourceQuota` | Added for the bytes of incomplete requests. It is global, and resets streams of any connection |

Peak resident memory of the gateway, one run each, for concurrent `SubmitJob` calls on one connection:

| Requests | Release 0.1.0 | Now | Which change acts |
|---|---|---|---|
| 4 of 42 MB of empty receipts | 6.2 GB | 0.2 GB | Counting fields |
| 64 of 126 MB | 8.2 GB | 4.0 GB | The buffer limit reset 47, and the quota refused 8 |
| 256 of 126 MB | Not run | 4.6 GB | The buffer limit reset 237, and the quota refused 5 |

The peak is above the 2 GiB of buffers plus the tenant's 1 GiB, and hardly grows with the number of
calls. The remainder was not profiled.

CPU time of the gateway for a 200 kB request that its handler refuses at once, 16 at a time, 32,000
per run, alternately: 1,194, 1,047 and 881 µs for the release; 1,262, 983 and 803 µs now. The new
build also had a faster TLS cipher, so this shows only that the added read, charges and field count
are within the noise of the two together.

A reset arrives as `RESOURCE_EXHAUSTED`, which clients took for the permanent `LIMIT_EXCEEDED`; the
regression test showed that. It first became `OVERLOADED`, which was wrong too: gRPC may reset a call
whose job is accepted. It is now `UNAVAILABLE`.

The transfer timeout covers a call's whole wait for its client, because an idle timeout would let one
byte a minute hold a 512 MiB charge forever.

## Stored bytes

| Option for results | Verdict |
|---|---|
| Sum the stores' listings periodically | Exact, but the work grows with all jobs ever kept |
| A counter in every outcome's transaction | Exact, but up to one more etcd write per job |
| A counter in the tenant's record, committed when it crosses a multiple of 16 MiB | Chosen: one map lookup per job, and an error below 16 MiB per change of coordinator |

Keys, circuits and plans are written rarely, so the gateway lists what is stored before it adds one.
That needs no counter. The cost is one listing per key and two per new circuit or plan, and a minimum
charge of 1 MB per object keeps those short.

The call rate is limited per gateway, without coordination. The coordinator pushes the quotas in its
greeting; reading them from each gateway would have cost a tenant record per tenant and interval.

## Retention and clocks

The review proposed to refuse a sweep on a large skew. That needs a reference clock, and misses the
opposite case: a clock that is far behind at a job's outcome makes the job look old to a correct one.
The cell time needs no reference. Each term continues it from the last committed value with a
monotonic clock, so it can lose time but never gain any. The cost is that time without a coordinator,
and up to 10 s per change of coordinator, lengthens a retention period. A record of release 0.1.0 has
no cell time, so it is kept for at least one period after the upgrade.

## Epochs after a recovery

Taking epochs from the wall clock would have made safety depend on it, and recording them in the
stores would have made a takeover wait for them. Instead the metadata node that restarts etcd alone
writes a random marker. A sole voter accepts that transaction of one operation but no coordinator's,
so the marker precedes every later takeover. It is written at every such start, not only a forced
one, so a crash between the override and the write cannot skip it.

## What the quotas do not count

Jobs that finished under release 0.1.0 are not counted. A new
coordinator counts the inputs of open jobs, but not earlier repeated or abandoned uploads.

## The quotas in 0.4.0

| Option | Default | What counts | Refusal |
|---|---|---|---|
| `--quota JOBS` | 10,000 | Admitted and unfinished jobs | `OVERLOADED` |
| `--call-rate CALLS` | 20,000 | Calls per second on each gateway, in bursts of one second. Each deleted job is one call. Calls with a revoked certificate do not count | `OVERLOADED` |
| `--input-quota SIZE` | 1 TB | The inputs of unfinished jobs; one of several parts reserves them all at its admission. Repeated and abandoned uploads count until they are collected | `OVERLOADED`; `LIMIT_EXCEEDED` if one job exceeds it |
| `--result-quota SIZE` | 10 TB | The results of undeleted jobs, plus 1 kB per job | `LIMIT_EXCEEDED` for new jobs |
| `--key-quota SIZE` | 64 GB | The stored keys of one generation or upload. A tenant has at most 8 uploads; a ninth replaces the oldest | `LIMIT_EXCEEDED` |
| `--circuit-quota SIZE` | 16 GB | All circuits, replaced ones too, and their plans, each as at least 1 MB | `LIMIT_EXCEEDED` |

Work that has passed the check can exceed a storage quota: admitted jobs finish, and concurrent
uploads do not count each other. With default quotas, a tenant's jobs get `DISK_FULL` once it
stores more than the stores have left.

## Rules in 0.5.0

| What | Limit |
|---|---|
| Jobs in etcd, per shard | 250,000. Only tenants above an equal share are refused |
| A tenant's request | 128 MiB, uncompressed, with 16,384 fields |
| Memory of a gateway's calls | 2 GiB, of which a tenant may use half of what the others leave |
| Partly received requests on a gateway | 1 GiB, estimated from the sockets' byte counts. Above that, the tenant that holds the most loses a connection, and its clients repeat their calls. gRPC cancels any call at 2 GiB |
| Connections to a gateway | 8,192, or half of its file descriptors. Above that, the tenant with the most loses its least recently used one |
| Memory of a compilation | 512 MiB in each of two child processes. One process at a time may use 4 GiB or half of the machine's memory, and beyond that gets `LIMIT_EXCEEDED` |
| Calls on one connection | 2,048. Others wait in the client's gRPC library, and a client that ignores the limit loses the connection |
| A connection to a gateway | 10 s until its first byte, 1 to 2 minutes idle, and 10 minutes in all. Its calls in progress then finish, and new ones use another connection |
| A call's wait for its client | 600 s in all (`transfer_timeout_s`), and longer while its transfer keeps up 8 kB/s. Each key and each part of a job is one call |
| A stored object | 512 MiB |

A tenant has at most 1,024 circuits, and a generation at most 4,096 keys of 512 MiB each. It can have 8 key uploads in
progress. The upload of a job may take 24 hours, with at most 5 minutes between two parts. If a part fails and is not
repeated within 10 s, the upload ends once another job needs its quota.
