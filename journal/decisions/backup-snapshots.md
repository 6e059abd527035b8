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

## Rules in 0.5.0

Since 0.5.1, a backup [reads the files that it shares](../bugs/backup/damage-is-missed-and-stays.md).

A repeated backup neither lists nor reads a range of about 1,000 jobs that is unchanged in the stores, so it does not notice damage
to that range's files. `verify-backup` and `expire-backup` read every file. After one of them has found damage, the next backup repairs
what the cluster still has; if they could not write to BACKUP, create `BACKUP/.damaged` for that.

A backup removes nothing, so **deleted data stays in BACKUP until `expire-backup` removes its snapshots**. That command keeps the
newest ones, and removes nothing if one of those is damaged.

After a store group has lost more than one disk, a snapshot may lack jobs, keys, circuits or audit events that the previous one has
and nobody has deleted. Every backup then warns and names that earlier snapshot, also in `losses`. `expire-backup` keeps it, and
`restore` and `verify-backup` fail with `DATA_LOSS` unless `--snapshot` chooses one. To accept the loss, remove the earlier
snapshot's file from `BACKUP/snapshots/`. Back up more often than `--audit-retention`, or a job that its tenant deleted can be reported as lost.

A refusal or interruption changes no snapshot:

| Refusal | Cause | To go on making backups |
|---|---|---|
| `cannot add a snapshot` | BACKUP is of another cluster, or the cluster has gone back behind its newest snapshot: by a restore of an older one, by undoing a restore, or to old disks | Keep BACKUP, and use an empty directory |
| `the stores have lost` | A store group lost more than one disk. `DIR/missing-objects.txt` lists each object and what refers to it | Restore a backup. Otherwise delete those jobs, circuits or tenants, withdraw those models and replace those keys, prepared ones with `--discard-prepared`. For a lost record, restart the coordinators and repeat `tenant create` |
| `UNAVAILABLE` | A tenant moved between shards, or a store group was added or began its decommissioning, during the backup | Repeat it |

If the stores are too full for audit events or job records, the backup takes those from the coordinators.

The backup of an earlier release is snapshot `000000`. Such a release may also have left complete backups in `BACKUP/preserved-ID/`.
Every backup lists them, also as `preserved_backups`, until you remove them.

The restore names the tenants that need new keys, also as `tenants_needing_keys`. It learns of later generations from a
log on each coordinator's disk, or in a local cluster in `DIR/generation-logs/`. **Every** tenant needs new keys if a
coordinator did not answer the backup, or if one was added, removed or lost its log since. A copied log counts as lost.
A block-level snapshot cannot be recognized, so if you roll a coordinator's disk back, remove its `generation-log`. Tell
the hospitals what to do. The directory `seal-fingerprints` beside each log
lets the restore keep later SEAL secrets retired.
