# A second host gave a withdrawn target a switch key from the new secret (SEC-1)

**Found by** an independent test of the client.

**How it showed.** After `keys generate --immediate` on one host, `keys extend` or `keys generate` on another uploaded a
switch key to the withdrawn target, whose holder could then recover the new secret.

**Cause.** The withdrawal was only a marker file on the first host.

**Fix.** `TenantRecord.key_restrictions` holds the identifiers of withdrawn secrets, and the generation of the last
immediate commit. A target's file states the generation in which it was created, in a field that was zero. A client
skips a target that is listed or older than that commit, and the gateway refuses a switch key to a listed one, whatever
the client's release. The list alone was not enough: it cannot name a target that only the second host has. Names alone
were rejected, because a name may be given to a new secret.

`keys delete-target` had the same mistake, and now adds to the list. The local markers stay, and every commit carries
them, which repairs the record after a restore of the cluster and for withdrawals by earlier releases.

**Cost.** New fields in the tenant's record and in `CommitKeys`; the list keeps its newest 1,024 entries.
`keys add-target` asks the service for its generation, and waits for the retry timeout if that is down. A target that an
earlier release creates after an immediate commit counts as withdrawn.

**Tests.** The first three tests of `tests/cli/key_restriction_test.cc` fail with the client of 2e55e21.
`TheServiceRefusesASwitchKeyToAWithdrawnTarget` in `tests/cluster/secret_lifecycle_test.cc` covers the gateway.

## Upgraded tenants, and targets of other tenants

**Found by** an independent test of the secrets' fixes.

**A withdrawal by 2e55e21 did not reach a second host.** A host that lacked the target's file had recorded only its name,
and a host with the file ignored such an entry. It now applies to a file that states generation 0, as those of earlier
releases do. Two cases left no record at all: `keys delete-target`, and a target that the withdrawing host had never
heard of. The changelog therefore asks to repeat the command, and no longer to run `keys extend`.

**A new target counted as withdrawn.** Its file stated the newest generation that its creator had seen, which may be
outdated while the service is down, or of another tenant. A higher generation of another tenant also let an old target
escape. The file now adds its creation time and a hash of the tenant that confirmed the generation, and the tenant's
record has the time of the immediate commit. Without that confirmation, the times are compared.

**Cost.** `KeyRestrictions.immediate_unix_ms`, and 16 more bytes of the target's file that were zero. For such targets
the order is only as exact as the clocks. A target that the previous generation or the withdrawing host knew is withdrawn
by its identifier, whatever the clocks say.

**Tests.** `AnEarlierWithdrawalByAHostWithoutTheFileAppliesToItsName` and
`ATargetOfAnotherTenantIsWithdrawnOnlyIfItPrecedesTheRegeneration` in `tests/cli/key_restriction_test.cc` fail without
these changes.

## Without clocks

**Found by** a review of the fix above against the promise that nothing depends on clocks, and reproduced with a skewed clock.

**How it showed.** A host whose clock was an hour ahead created a target while the service was down. After an `--immediate`
on another host, it gave that target a key to the new secret. The same held for a target of another tenant.

**Fix.** The times are gone, from the file and from the record. A target of the same tenant is ordered by the generation
that its creator had seen, and a host that is offline takes the tenant from its certificate. A target of another tenant
counts from its arrival: before a home records a newer generation, it notes the previous one for each target that it has,
in `generations/arrival-NAME`. `keys backup` and `keys restore` carry that number with the file.

**Cost.** Where the order is unknown, the target is withdrawn: if it was created offline, or arrived from another tenant, on
a host that had not yet seen the regeneration. A file of another tenant that is copied by hand counts as new, unless the
record or the host lists it as withdrawn.

**Tests.** `TheClockDoesNotDecideWhetherAnOfflineTargetIsWithdrawn` and
`ATargetOfAnotherTenantCountsFromItsArrivalWhateverTheClock` in `tests/cli/key_restriction_test.cc` fail without the fix.

## A generation that 2e55e21 recorded

**Found by** an independent test of the fix above.

**How it showed.** A host with another tenant's target ran one job with 2e55e21 after an `--immediate`. After its upgrade,
`keys extend` gave that target a key to the new secret.

**Cause.** 2e55e21 records a generation without noting arrivals, and a target without a note counted as having arrived under
the newest one.

**Fix.** That holds only if the generation's marker has a secret key identifier, which 2e55e21 does not write. Otherwise the
arrival is unknown, and is noted as 0 before the marker gets its identifier.

**Cost.** A target that arrives before an upgraded host's first call counts as older than any `--immediate`.

**Test.** `AGenerationThatAnEarlierReleaseRecordedDoesNotMakeATargetNewer` in `tests/cli/key_restriction_test.cc`.
