# Recovery from old metadata

## Problem

After the documented restore of an old metadata directory, release 0.3.0 acted on the old records:

- A job that was open in them ran again, failed for lack of its deleted input, and its archival
  deleted the acknowledged result as a losing attempt.
- A tenant that had regenerated since pointed to a deleted manifest, and could neither run nor generate.
- The bound on archived identifiers was old, so later jobs were not found and deleted ones ran again.

By reading, an old retention period, an old upload that had since become the current generation, and a
second restore from the same directory (which repeats an epoch) could delete live data too.

## Options

| Option | Why not, or why |
|---|---|
| Stop all deletion after a restore, until an operator confirms | A warning, not a fix; generations and revocations stay lost |
| Let the client skip forgotten generations, and nothing else | The keys in the stores are wasted, P4 is broken until the tenant acts, and revocations and publication limits are forgotten. Kept as a second line: any greater generation number is accepted |
| Rebuild tenants from object names | Finds manifests, but not which circuit version, settings or revocations are current |
| **Copy tenant and cell records to the stores, and reconcile at the takeover** | Chosen. No job's path changes, except that of a `publish` circuit |

Three things wait for the copy, because a restore must not undo them: the acknowledgment of a generation,
the deletion of keys, and the start of a job with published outputs. Operators' changes do not wait, so
a revocation works while the stores are down.

Each takeover lists the cell's copy. If that is newer than etcd, or the metadata nodes report a recovery,
it adopts newer tenant copies, drops recent jobs that the archive has, completes open jobs whose results
exist, and looks up every identifier of the next hour in the archive. If the copy's epoch is not below its
own, it campaigns again with a higher one. This also covers three restored directories and an empty etcd,
which the metadata nodes cannot detect.

Without a reported recovery, a takeover waits only 2 s for the stores, so that a failover does not depend
on store group 0.

## Usage counters

A tenant's stored bytes were committed once per 16 MiB, and the error grew with each takeover. The noise
budget needs an exact sum too. Both now go into a record of about 100 bytes in the commit of each outcome.
The commit log keeps such superseded writes out of etcd's keys.

## Tests that failed before

On the preceding commit, the live tests of the restore, of a drain across an outage and of circuits that stop
running all failed. The tests of flipped bits use the new reader and were not run on the old one.

## Rules in 0.5.0

Every new leader compares etcd with store group 0. Until that group responds, it runs jobs and applies revocations and
tenant deletions. Other changes of tenants, circuits, models, keys, drains and store groups get `UNAVAILABLE`. With several
shards, so does a revocation or deletion, although it takes effect; repeat it.
