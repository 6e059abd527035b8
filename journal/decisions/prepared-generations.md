# Rotation in two steps, and secrets at rest

## Problem

With several hosts, 0.3.0 made a generation current before its secret could be copied. The other hosts failed while their
`keys status` looked healthy, and running `keys generate` there broke the first. A new secret was also unreadable to a
service account's group.

## Preparing

| Option | Outcome |
|---|---|
| A flag on the commit | Rejected: a gateway that ignores the field would activate |
| Only a marker in the home | Rejected: the upload expires after 7 days, a ninth upload evicts it, and other hosts cannot see it |
| A call that moves the upload to a field of its own in the tenant's record | Chosen. The activation is the existing commit, so P4's path is unchanged |

A plain `keys generate` beside a prepared generation is refused. Replacing it would silently invalidate the distributed
secret, and activating it would surprise a caller who wants a new one.

The activation needs the secret on its host: a generation whose secret is lost would stop the tenant. It selects switch
keys again, because a target may have been withdrawn since.

## After a restore

Only the host that made a generation used to remember it. Now every host records the newest one that it sees, and a
restored prepared generation that is not newer is ignored. A commit is durable before any response shows it, so an
observation can be ahead of the service only after a loss of metadata.

A batch that was encrypted under the restored generation needs no plan, so its submission has the check too. It costs a call
only for a batch that is older than the host's newest generation.

Reservations of published outputs that are newer than the backup are lost. A ledger in each home would miss the other hosts'
jobs. So the restore exhausts every secret that the backup names, also those without a reservation in it. It cannot name a
target that was added later. The test was written with these two changes, and was not run without them.

## At rest

| Option | Outcome |
|---|---|
| One data key per directory, wrapped by the passphrase | Rejected: a secret that is copied alone to another host would not open |
| The unlock command in `client.json` | Rejected: that file comes from the operator, who could then run commands on a hospital's host |
| Each file holds its salt; the environment gives the passphrase or the command | Chosen. Files written together share a salt, so a process derives one key |

An encrypted file ends with a plain checksum, because GCM's tag cannot tell corruption from a wrong passphrase, and
`keys restore` replaces only corrupt files.

## Rules in 0.5.0

A restored host takes the backup's `home.seed`, unless it already has secrets and the tenant has wards, which
may share its own. It keeps the other seed in `seeds/`, and finds the jobs of the idempotency keys of both.

A backup stays as it was until the next `keys backup` to it, which encrypts all its secrets under the home's passphrase.
After a passphrase change, a home still opens the backups that it has written or restored from: it keeps their derived
keys until `keys protect --remove`, but never an old passphrase. For any other backup, pass its last writer's passphrase with
`--backup-passphrase-command`, or `backup_passphrase=` in Python. A restore keeps the home's passphrase, and gives an
unprotected home that of the backup.

After a restore of the cluster, a generation that may have been retired since the backup runs no new job on any host.
Calls fail with `STALE_GENERATION` until you run `keys generate`, and stored results stay readable. The new generation
exceeds all earlier ones; if the cluster cannot know them, its number is about the Unix time in milliseconds. In that
case, repeat an `--immediate` that followed the backup. Every restore also counts the `max_published_outputs` of the
backup's secrets as used up, so circuits with `publish` are refused until you replace their secrets and targets.
