# After a restore, `tenant revoke` accepted another owner's serial number

**Found by** an independent test of the operator's tools, as a regression of [an earlier fix](../backup/restored-certificate-not-revocable.md).

**How it showed.** After a total loss, `tenant revoke north --serial` succeeded for a certificate that `tenant list` showed under
south. That certificate still worked.

**Cause.** An unknown number was compared only with the tenant's own and with the tenant certificates of the cluster directory.

**Fix.** It is also compared with every active tenant's record, and with the certificates of the nodes, the operator and the
authorities. A number of the nodes' derived form is always refused.

**Cost.** Revoking an unknown number needs a leader in every shard. Known numbers and `--all` do not.

**Test.** `AuthorityCommandsTest.ARestoredTenantCannotRevokeAnotherOwnersSerial`, which fails without the fix.
