# `tenant revoke --all` missed a certificate at an earlier bound

**Found by** an independent test of the operator's tools.

**How it showed.** One `--all` ran with a clock that was 2 hours ahead. A total loss then left a later certificate unrecorded.
`--serial` gave `NOT_FOUND`, and `--all` succeeded without refusing it.

**Cause.** A certificate has the time of the tenant's [bound](bug-restored-certificate-not-revocable.md) while that is in the future.
A revocation considered only the clock and the known serial numbers.

**Fix.** A new bound exceeds the previous one, and a restored tenant's `--serial` accepts times up to that bound.

**Cost.** None.

**Test.** `AuthorityCommandsTest.AnUnrecordedCertificateAtAFutureBoundCanBeRevoked`, which fails without the fix.

## Open: a bound that follows both backups

Nothing then has the bound, so the certificate cannot be revoked before its time, like one whose issuer's clock was ahead.
`AuthorityCommandsTest.KnownIssueACertificateAtALostFutureBoundCanBeRevoked` expects the failure.
