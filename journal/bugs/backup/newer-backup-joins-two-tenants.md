# Restoring a newer backup joins a lost tenant and a later one of its name

Superseded by [the ledger](../../decisions/ledger.md).

**Found by** an independent test of the fix for lost tenants (promises G5 and G10).

**How it shows.** After a total loss, the operator restores a backup and a cluster directory that lack a tenant, repeats its deletion, and creates its name for
another hospital. The operator then restores a newer backup from before the loss. Both homes now work as one tenant, and list and delete each other's jobs.

**Cause.** Both tenants have the same identifier. The deletion's bound applies only when a tenant is created, and a restore does not reapply it.

**Open.** No fix was tried. Recording that bound as a revocation at the creation would stop the first home, but the second would still see the restored
jobs unless it got the next identifier.

**Test.** `AuthorityCommandsTest.KnownIssueANewerBackupDoesNotJoinTwoTenantsOfOneName`.
