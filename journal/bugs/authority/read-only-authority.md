# A read-only authority directory blocked tenant certificates

**Found by** an independent test of recovery, as a regression of [the revocation lock](concurrent-revocation-merges.md).

**How it showed.** After any `revoke-node`, `tenant create`, `tenant issue-certificate` and `cluster init` failed with `cannot lock`
while `DIR/authority` was mounted read-only.

**Cause.** Copying the revocation list opened the lock file for writing.

**Fix.** A copy from a directory that is not writable takes no lock.

**Cost.** None.

**Test.** `AuthorityCommandsTest.AReadOnlyAuthorityIssuesTenantCertificates`, which fails without the fix.
