# With an old copy of the cluster directory, a rotation locked out later tenants

**Found by** an independent test of the operator's tools.

**How it showed.** The directory came back from a backup that preceded a tenant. `tenant list` showed no certificate for it, and
`rotate-authority` completed without naming it. Its handshakes then failed.

**Cause.** Both commands read only the directory's certificates, although the tenant's record has the latest 256 serial numbers.

**Fix.** An unrevoked serial number of the record counts as a valid certificate of the old authority if the directory lacks it,
unless it is marked as undelivered. `tenant list` shows its role and expiry as `unknown`.

**Cost.** Such a certificate must be revoked before a rotation continues, even if it has expired.

**Limits.** The record lacks the certificates that an earlier release issued.

**Test.** `AuthorityCommandsTest.AnOldDirectoryWaitsForLaterTenantCertificates`, which fails without the fix.
