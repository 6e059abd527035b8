# After a total loss, a later tenant certificate could not be revoked

Superseded by [the ledger](../../decisions/ledger.md).

**Found by** an independent test of the operator's tools.

**How it showed.** The cluster directory and the cluster came back from backups that preceded a certificate. `tenant revoke --serial`
gave `NOT_FOUND`, `--all` succeeded, and the certificate then deleted a result. For a certificate of an earlier release, which no
tenant record lists, an old directory sufficed.

**Cause.** `--all` was a list of the serial numbers that the directory or the tenant's record had.

**Fix.** A serial number contains its time of issue, and those of earlier releases count as time zero. `--all` adds the entry
`before-UNIX_MS` to `revoked_serials`, which gateways and coordinators apply as a bound. As an entry of that list, it is merged,
copied and restored like any revocation. The bound exceeds every known serial number, and a new certificate is never below it,
whatever the clock says. For a restored tenant, `--serial` accepts an unknown number that precedes the restore.

**Rejected.** Accepting any `--serial`: a mistyped one would appear to succeed, so one within two digits of any tenant's known number
still gives `NOT_FOUND`. A list of allowed certificates: a restore would lock out every later one.

**Cost.** One more entry and audit event for each `--all`. A serial number has 20 random bits per millisecond instead of 60 in all.

**Limits.** Servers of an earlier release ignore the bound. An unrecorded certificate whose issuer's clock was ahead needs an
[epoch](../authority/revoke-all-below-earlier-bound.md). For a tenant that was created again after a restore, only `--all` reaches unrecorded certificates.

**Tests.** `AuthorityCommandsTest.ACertificateThatFollowsBothBackupsCanBeRevoked`, which fails without the fix, and
`ACertificateIsValidAfterARevocationWithALaterClock`.
