# L1: after a total loss, two hospitals with one name reached each other's jobs

**Found by** independent tests of recovery (promises G5 and G10). It was two known issues.

**How it showed.** The cluster and its directory came back from backups that lacked a tenant, and the operator gave its name to another hospital. The lost hospital's
certificate then listed and deleted the new one's jobs. `tenant delete` before the creation prevented that, unless the issuer's clock had been ahead or a
[newer backup](../backup/newer-backup-joins-two-tenants.md) was restored later.

**Cause.** The identifier was the name plus a count of deletions, and the count was lost with the records.

**Fix.** [Random identifiers](../../decisions/ledger.md). No record is needed to keep two tenants apart.

**Limit.** While the ledger has the lost tenant, `tenant create` brings that one back, and says so. Delete it before giving its name to another hospital.

**Tests.** `TenantLedgerTest.NoLostTenantReachesALaterOneOfItsName` and `ANewerBackupDoesNotJoinTwoTenantsOfOneName` were the two expected failures.
`ALostTenantOfTheLedgerKeepsItsNameUntilItsDeletion` covers the limit. With the programs of b65e0cf8, the lost hospital's `job list` succeeded after the new creation; now it gives `NOT_FOUND`.
