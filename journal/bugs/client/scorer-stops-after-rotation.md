# A scorer of a replaced circuit stopped at the next key rotation

**Found by** an independent test of the clients.

**How it showed.** A new version was registered under the scorer's circuit name, and the keys were rotated. If the old
version needed a key that the new one did not, every call got `MISSING_KEY`. The advised `keys extend` did not help.

**Cause.** A rotation selects keys only for registered and pending versions, while a scorer keeps the version from its
creation.

**Fix.** When the current keys cannot run its version, the scorer adds the missing ones and goes on. For a model of the
catalog, `SelectModelKeys` takes the earlier version. The scorer never adds a switch key: the version may have been
replaced to end the sharing, and that key would give the new secret to the target's holder. Then, and on a host that
cannot add keys, the error says to create the scorer again.

**Rejected.** Keys for all replaced versions, or all keys of the previous generation, would never shrink. Keys for
recently used versions would miss an idle scorer.

**Cost.** The first call after such a rotation waits for the keys, which count toward the key quota.

**Tests.** `test_scorer_of_a_replaced_version_survives_a_rotation` and the next test of `test_scorer.py` fail without the
fix.

## Calls with a timeout

**Found by** an independent test of the fix above.

**How it showed.** With `timeout=2`, every call after the rotation gave `DEADLINE_EXCEEDED`. One without a timeout took 19.5 s and
repaired the scorer.

**Cause.** The selection of keys ran under the caller's deadline, and started again in each call.

**Fix.** `Client::AddMissingKeys` selects and uploads them on a thread of its own, for which each call waits until its timeout.
Closing the client ends that thread. The same case now succeeds after 25 s.

**Failed attempt.** Uploading the keys of the scorer's first plan, if the parameters are unchanged, did not repair that case.

**Cost.** One thread per version while its keys are added. A call can get the error of an attempt that an earlier call started.

**Test.** `test_scorer_adds_its_keys_although_each_call_times_out` in `test_scorer.py`.

## The error of a past outage

**Found by** an independent test of the fix above.

**How it showed.** 10 s after the gateways had returned, one call still got `UNAVAILABLE`.

**Cause.** An attempt that had ended without a caller kept its outcome for the next call, however late.

**Fix.** A call discards a transient error that precedes it, and starts another attempt.

**Test.** `ScorerTest.AKeyAdditionDoesNotReturnTheErrorOfAPastOutage` fails without the fix.

## Secrets in SEAL

**Cause.** Only the hospital's SEAL code can make keys, and `list_seal_steps` and `import_seal_keys` covered only registered
versions. Not even `extend=True` could repair the scorer.

**Fix.** A client keeps weak references to its scorers' plans, and both calls add the keys of those versions. Each version is
selected by itself, so a scorer that ends between the two calls does not change the keys of another. The import omits a version
that is deleted, does not compile, or whose keys it is not given, so that the rotation still succeeds.

**Cost.** One key selection per version with a scorer, in both calls. The keys count toward the key quota.

**Tests.** `test_scorer_of_a_replaced_version_survives_an_import` and the next test of `test_seal.py` fail without the fix.

## A scorer's SEAL keys exceeded the key quota

**Found by** an independent test of the fix above, which had caused it.

**How it showed.** With a quota of 1.4 MB and registered circuits that need 0.77 MB, the import gave `LIMIT_EXCEEDED`.

**Cause.** The keys of a scorer's replaced version were uploaded as if they were required.

**Fix.** The import uploads the required keys first, and commits them alone if the scorers' keys then exceed a limit.

**Rejected.** An extension after the commit would fail the scorer's calls in between. The client does not know the quota.

**Cost.** A key that a scorer needs at a higher level is uploaded twice. Uploaded keys that are not committed can count toward the
quota of that generation's extensions. A scorer whose keys do not fit gets `MISSING_KEY`.

**Test.** `test_scorer_does_not_block_an_import_through_the_key_quota` in `test_seal.py` fails without the fix.

## Hosts that cannot add keys

For a scorer on a `submit` host to go on, some host must upload keys that no registered circuit needs. Each candidate
breaks another promise, so at first none was built.

| Who uploads | What it breaks |
|---|---|
| The `submit` host | G5: that role changes no key. The service cannot verify a key, so such a host could spoil the results of every other |
| The rotating host, for all stored versions | A generation has only the keys that registered circuits need |
| The rotating host, for the versions that scorers announce to the service | Both: a `submit` certificate would choose keys of the next generation, and could exhaust the key quota that a rotation needs |
| The rotating host, for the versions of recent jobs | Both again, and an idle scorer would still stop. SEAL's steps could also change between the listing and the import |
| Nobody: the scorer stays on the previous generation | A retired generation accepts no new job |
| Nobody: the scorer takes the new version | It would return the scores of another model |

A SEAL client has only `encrypt` and `decrypt`. To make keys by itself it would need the secret, which must stay in SEAL.

## Leases

The third candidate was then built, with limits that answer its objections. A client names its versions in `GetTenant` when it creates a scorer, and every 10 s.
The coordinator keeps each for a minute, in memory. A rotation adds the keys of the leased versions that are no longer registered, with or without SEAL. That
replaces the client's own list of scorers for SEAL.

| Objection | Limit |
|---|---|
| A `submit` certificate chooses keys | Only those of versions that an administrator has stored, never a switch key, and none in an immediate rotation. Deleting the circuit ends its leases |
| It could exhaust the key quota | The required keys are uploaded first, and are committed alone if the others exceed a limit |
| It could delay a rotation | At most eight versions are listed |
| Keys would never shrink | A lease expires |

**Failed attempt.** One lease per version could not be released, so a SEAL client was asked for the keys of a scorer that it had just deleted. Each renewal now
replaces all leases of its client, up to 32 for each of a tenant's 256 clients.

**Rejected.** Leases in the tenant's record would survive a failover, but cost a commit per renewal and a stored format.

**Remaining.** A rotation that selects its keys within 10 s after a failover or a tenant's move can miss a lease. Clients then behave as before.

**Cost.** One call per scorer or `run_many`, and one per 10 s and client while any exists.

**Tests.** The four of `test_circuit_leases.py` were expected failures. `CircuitLeasesTest` covers expiry and the limits.
