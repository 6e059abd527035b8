# One cluster version

## Problem

Every upgrade stopped the cluster: a full restart left a gap of 3 to 8 s, and a stop of 40 s failed 348 jobs at 2,000 a minute. Frames
carried no version, so no node could tell whether its peers read a new format. A design review counted 66 mentions of old formats in
43 files, each a branch in code that also does today's work.

## Decision

- A program has a `newest_version` and a `min_peer_version`. It writes the formats of the latter in any cluster, and later ones only
  once the cluster version has reached them.
- The committed version is a field of etcd's roster. `cluster upgrade` checks that every node serves and supports the version, runs
  idempotent steps, checks again and commits.
- Each process keeps the highest committed version that it has seen, and sends it in the hello of every connection. The number only
  rises, and a stale value only makes a node write an older format. So it needs no ordering, acknowledgment or message of its own.
  A shard's leader record repeats it, so that a leader knows it before any gateway attaches after a full restart.
- A connection is refused unless both programs support the greatest of the two `min_peer_version`s and the two known versions. A
  coordinator does not campaign, and a metadata node does not rejoin, in a cluster that is too new for it.
- Conversions of stored bytes are pure functions in `src/migration/`, which the owner calls when it opens the data.

The preface changed from `KLF1` to `KLF2` and the leader record to version 4, so nodes of b65e0cf8 can neither connect nor lead. That
costs one stop, and lets 0.5.0 change identities, disks and the job path without writing two formats.

## Options

None of these was measured; they differ in what they can guarantee.

| Exchange | Result |
|---|---|
| A hello that the client waits for | One more round trip per connection. A probe of a standby has 0.8 s for TCP, TLS and the first message, so failover would slow down from a round trip of 200 ms instead of 270 ms |
| TLS's ALPN | No round trip, but it carries neither the known version nor an instance identifier, and the simulator has no TLS |
| **A hello ahead of the first request** | Chosen. The server checks it before it reads a request, and the client checks the answer in its first read |

| Location of the version | Result |
|---|---|
| The main shard's record | The first design. It is in backups, but stores and metadata nodes never receive it, and each link would need a field for it |
| **The roster** | Chosen. Supervisors read it every 200 ms anyway, and it needs no coordinator. A restore creates a new roster, so `cluster upgrade` always runs every step |

The first takeover of a new cluster usually precedes the first roster, so a leader cannot read the version there. `cluster up` and
`cluster init` therefore end with one hello to every node.

## Rolling upgrades

The test needs a release that does not exist yet. `next_release/` has two files that replace their namesakes at link time: one raises the
version, and the other adds a format of the leader record that this release would misread. That costs two links. Patching and building a
second tree would take minutes, and a switch in the product would be test code on its path.

`RollingUpgradeFailsNoJob` moves 14 nodes forward, back and forward under load, finalizes, and then starts an old node of each role and
finally all of them. It takes 75 s. With the new format written too early, it fails when the first metadata node has gone back.

With the same programs on 13 hosts in network namespaces, at 2,000 jobs a minute, three passes over all nodes took 47 to 53 s:

| Run | Jobs | Failed or lost | Longest gap | p99 |
|---|---|---|---|---|
| 1 | 1,582 | 0 | 0.5 s | 0.31 s |
| 2 | 1,725 | 0 | 0.4 s | 0.25 s |
| 3 | 1,702 | 0 | 0.4 s | 0.27 s |

That load is far below 80% of the highest rate, at which a rolling upgrade has not been measured.

A node does not learn a version that its program lacks. It could then report the reason itself, but one wrong number would spread to
every node and into the leader records.

## What moved

| Branch | Now |
|---|---|
| Inputs of release 0.3, in four classes of the coordinator | A step of `cluster upgrade`. It waits until no job is open, which also replaces the refusal to move such a tenant |
| The comparison of etcd logs without a history, retired tuning names, old label files | `src/migration/` |
| Writing manifests as version 1 | Deleted; it served only old clients |
| Leader records without checksums | Stays. The first takeover converts them, and needs two equal copies to do so |

Label files are not converted. A home may be read-only, and marking an old batch as partial would keep its labels after a deletion.

## Archives

`tests/compatibility` got three archives before any format changed: a cluster of b65e0cf8, one that it restored, and one of 2e55e21
that it upgraded. The same tests pass with the programs of b65e0cf8, so they check that release's behavior and not a new one.
Jobs time out after at most 24 hours, so the test of open jobs sets the nodes' clocks back to the archive's time.

That test's commands crashed about once in 300 under load. The cause was the library that shifts the clock: its `syscall` initialized a
static variable, and a second thread that waits for such an initialization calls `syscall`, until its stack overflows. Two racing threads
did not reproduce it in 200 runs, because the first must lose its core. With a sleep in the initialization, they did.

## Rules in 0.5.0

After a direct upgrade from 0.3.0 or earlier, `cluster upgrade` also deletes that release's remaining inputs, those of deleted tenants
included. For that it needs a moment without an open job, and the authority's passphrase if it has one.

A store's `set-aside/` may hold a directory that names no cluster,
because its cluster was created before 0.4.0. It counts as this cluster's if it shares a tenant's first or last job, result or
audit block with its group.
