# `tenant revoke --all` missed a certificate at an earlier bound

Superseded by [the ledger](../../decisions/ledger.md).

**Found by** an independent test of the operator's tools.

**How it showed.** One `--all` ran with a clock that was 2 hours ahead. A total loss then left a later certificate unrecorded.
`--serial` gave `NOT_FOUND`, and `--all` succeeded without refusing it.

**Cause.** A certificate has the time of the tenant's [bound](../backup/restored-certificate-not-revocable.md) while that is in the future.
A revocation considered only the clock and the known serial numbers.

**Fix.** A new bound exceeds the previous one, and a restored tenant's `--serial` accepts times up to that bound.

**Cost.** None.

**Test.** `AuthorityCommandsTest.AnUnrecordedCertificateAtAFutureBoundCanBeRevoked`, which fails without the fix.

## A bound that follows both backups

**Found by** reading. Nothing then had the bound, so the certificate could not be revoked before its time, like one whose issuer's
clock was ahead.

**Cause.** No surviving state orders the lost certificate and the revocation. But a later certificate can show that it is later.

**Fix.** A tenant's first `--all`, and the first after each restore, also adds the entry `epoch-BOUND-RESTORE`. In a later serial
number, 16 of the 20 random bits are a hash of that entry and the other bits. Coordinators refuse a number without the
hash, whatever its time. The issuer reserves a number by creating its marker file, and chooses another if the tenant's committed
record refuses it. A restored tenant's `--serial` accepts times up to the authority's expiry, after which no command can connect.

| Rejected option | Why |
|---|---|
| An epoch for each `--all` | A restore that loses any second `--all` would refuse the certificates that followed it |
| A bound 20 years ahead for restored tenants | Later certificates would have that time, so the next total loss would repeat the bug without any wrong clock |
| The epoch in an extension of the certificate | A coordinator gets only the serial number |

**Cost.** One more entry and audit event per epoch, and one SHA-256 per check for a tenant that has one.

**Limits.** An unrecorded certificate with a future time has the hash by chance once in 65,536 cases. If a total loss returns to one
epoch from a later one, which needs a restore between them, the later epoch's certificates are refused. So would they be by repeating
the lost `--all`. After an `--all`, certificates that an earlier program issues are refused.

**Tests.** `AuthorityCommandsTest.ACertificateAtALostFutureBoundCanBeRevoked`, which fails without the fix,
`ACertificateStaysValidIfARestoreLosesItsBound`, `ConcurrentCertificatesOfAnEpochHaveDistinctSerials` and
`ARepeatedCreationUsesTheEpochThatItReapplies`.

## Two regressions of the epoch

An independent test of that fix found both. Each test fails without its fix.

| How it showed | Fix | Test |
|---|---|---|
| A gateway that was cut off from the coordinators kept the previous epoch, and refused new certificates as revoked | A gateway does not apply the epoch [by itself](epoch-leaves-calls-open.md) | `TenantLimitsTest.StaleSettingsDoNotRefuseACertificateOfALaterEpoch` |
| An `--all` committed its epoch but could not write the directory. Its repetition did not record that epoch, so a restore refused later certificates | Each revocation records the tenant's epoch | `AuthorityCommandsTest.ARepeatedRevocationRecordsTheEpochOfAnInterruptedOne` |
