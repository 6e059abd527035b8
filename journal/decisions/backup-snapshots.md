# A backup only adds a snapshot

**Problem.** A backup replaced the previous one, so it had to prove that the cluster had deleted each object that it dropped. A tombstone
proves nothing, because unused names are deleted in ranges, lost ones included. The proofs grew with each bug: group histories and loss counts,
markers that stores copied last and invalidated at each start, a file with the order of backups, rules for objects that may be refused writes,
and `preserved-ID/` for the cases that stayed undecided. They took 1,027 of the backup's 2,818 lines, and reached into the stores' catch-up, their
index salvage and their access policy. They still refused a harmless case: [an earlier release's older backup](../bugs/backup/older-backup-refused-after-restore.md),
after a restore and a key rotation.

**Decision.** As in FoundationDB, expiry is a separate command. Each backup adds `snapshots/NNNNNN` over the content-addressed files, and
`expire-backup` removes snapshots and then the content that none has. Nothing needs a proof, and the check that a snapshot has every object that
its records refer to stays. The identifier is a counter, so a wrong clock cannot change which one is the newest.

**What is still refused.** A restore takes the newest snapshot, and an expiry keeps it. So a snapshot is added only if the cluster descends from the
newest one. That is decided before anything is copied, from recorded facts:

| Fact | Detects |
|---|---|
| The cluster's identifier, store addresses and tenants | Another cluster |
| The restore records, which no backup loses | An undone restore |
| The [restore epoch](assigned-disk-identity.md) | A cluster that was initialized again |
| The leader's term and shard time, in each snapshot and restore record | A restore of an older snapshot, and a return of all disks to an old copy |

A restore of an older snapshot also merges the ledger of the newest, so later revocations and deletions hold even without the cluster directory.

## Options

| Option | Objection |
|---|---|
| Keep the proofs, and add snapshots only where they fail | That was `preserved-ID/`. It keeps all the code |
| Refuse nothing | The nightly backup of a cluster that was restored from an older snapshot would hide the newer one, and the next expiry would remove it |
| Order snapshots by the operator's clock | [It was wrong before](../bugs/backup/backup-order-from-clock.md). It remains only between two snapshots of earlier releases, and now cannot erase anything |
| Order them by the shard time alone | The first version. A flush does not commit that time, so it goes back by up to 10 s with a new leader, and the next backup would have been refused. The term now comes first |
| Order them by the term alone | Old disks give later terms too |

## Costs and limits

- Deleted data stays until its snapshots expire, and a schedule without `expire-backup` fills its disk.
- A group that loses two disks, or returns to old ones alone, can lose jobs that nothing else refers to. The next backup used to be refused. It now
  succeeds, and only the earlier snapshots have those jobs. That exceeds the assumption of one bad disk per group,
  and [an expiry removed them at first](../bugs/backup/expiry-after-two-lost-disks.md).
- A return of all disks to an old copy is noticed only until the shard time has caught up.
- An expiry first reads every file that it keeps. It [used to read only the newest snapshot's](../bugs/backup/expiry-keeps-damaged-snapshot.md).

**Tests.** `BackupSnapshotTest` and `BackupAfterOldDiskTest` have the scenarios of the proofs. Where those expected a refusal after lost disks, they
now restore the result from the earlier snapshot. The tests of the markers went with them.
