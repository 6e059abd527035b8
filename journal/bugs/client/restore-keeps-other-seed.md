# A restore kept another `home.seed`, so one idempotency key made two jobs (PROM-2)

**Found by** an independent test of the client.

**How it showed.** On a replacement host, a failed `job result` created a random `home.seed`. `keys restore` kept it,
`keys verify` passed, and a repeated request became a second job.

**Cause.** Checking labels created the seed, and backup, restore and verification did not compare it.

**Fix.** No read creates a seed. The three commands use one list of files, `SecretInventory`, which has the seeds. A
restore makes the backup's seed the home's, and moves another one to `seeds/`; a backup adds a differing seed there. An
idempotency key finds its job under any seed of the home, and so do row labels. Simply replacing the seed was rejected,
because the host's own keys would then run twice. Refusing was rejected, because a rotation restores on every host.

**Cost.** One more lookup for a new keyed job per seed in `seeds/`.

**Test.** `IdempotencyKeysOfBothSeedsKeepTheirJobsAfterARestore` in `tests/cli/secret_backup_test.cc` fails with the
client of 2e55e21.

## Two regressions of that fix

**Found by** an independent test of the secrets' fixes.

**A restored seed hid a keyed job.** Two hosts with their own seeds had each used one key. After a rotation, the second
host's repeated request got `ALREADY_EXISTS` or `DELETED`, because `FindJob` returned the first seed's error. It now
prefers, under any seed, the request's own job, and then the attempt that follows its failed one.

**A restore separated a host from its ward.** They shared a seed, the host took that of a third host's backup, and one
key then made two jobs. A ward takes no restore, so it cannot learn the new seed. If the home or the backup has a signing
key, a home that already has secrets now keeps its seed, and adds the backup's to `seeds/`. Never replacing a seed was
rejected: a replacement host with a stray seed would then not share keys with the wards of the host that it replaces.

**Cost.** In a tenant with wards, hosts share their new keys only once `home.seed` is copied, as in 2e55e21.

**Tests.** `AnotherHostsUseOfAnIdempotencyKeyHidesNoJobAfterARestore` and `ARestoreKeepsASeedThatAWardMayShare` in
`tests/cli/secret_backup_test.cc` fail without these changes.
