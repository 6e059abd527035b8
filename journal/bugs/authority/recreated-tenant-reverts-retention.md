# A tenant that a restore had lost got the default audit retention

**Found by** an independent test of the recovery fixes.

**How it showed.** A tenant was created after the backup, and got `--audit-retention 0`. After the restore and a repeated
`tenant create`, its period was six years.

**Cause.** Only the tenants of the backup got [the periods that DIR records](../backup/restore-reverts-retention.md).

**Fix.** A creation without `--audit-retention` requests the recorded period if that exceeds the default. Results have no
default limit.

**Cost.** One more file read per creation.

**Test.** `RestoreCommandsTest.ATenantThatARestoreHasLostKeepsAnExtendedAuditRetention`, which fails without the fix.

## The original options replaced a later extension

**How it showed.** The same test repeated the original `--retention 10`, which replaced a later `--retention 0`.

**Cause.** The first fix took an explicit option for the operator's latest instruction. But a recovery or a provisioning script
repeats an old command. Without a restore, that deletes a tenant's older results at once.

**Fix.** For a tenant that has had a certificate, `tenant create` shortens neither period. It compares with the cluster's record,
or with the directory's if a restore has lost the tenant. Its output names each period that it has kept.

**Rejected.** Refusing the command, because repeating it is the documented recovery.

**Cost.** A shorter period needs `tenant update`. If the backup and the directory both precede the tenant, the options apply;
that tenant has no results then.

**Tests.** The one above and `TenantCreationTest.ARepeatedCommandShortensNoRetentionPeriod`. Both fail without the fix.
