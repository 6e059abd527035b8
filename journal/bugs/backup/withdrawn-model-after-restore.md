# WRONG-17: a withdrawn model ran again after a restore

**Found by** an independent test of recovery.

**How it showed.** On several hosts, with one worker down, `init` failed and the withdrawn model's job succeeded.

**Cause.** Withdrawals were reapplied through a gateway, at the end of a successful `init`.

**Fix.** The restore reapplies them through the coordinator, before it [lets any tenant in](gateway-during-restore.md).
Until then the catalog's record cannot be read, so no gateway caches its old state.

**Cost.** One field of `UpdateTenantRequest`.

**Test.** `RestoreCommandsTest.AWithdrawalHoldsBeforeAnyGatewayServes`.

## A withdrawal between two restores

**Found by** an independent test of the operator's tools. A restore lost a version, which the operator published again and later withdrew.
After that restore was undone, or a newer backup was restored, the first publication of the same content ran new jobs.

**Cause.** The cluster directory identified a withdrawal only by the name, version and time of the publication.

**Fix.** It also records the digest, with the time of the withdrawal, until that content is published again. A catalog that lacks the
withdrawn publication loses its earlier ones with that digest.

**Limits.** The comparison uses the operator's and the coordinator's clocks. Withdrawals by earlier releases have no digest. A version that the
restored catalog never had was not withdrawn, and returns with its backup.

**Cost.** One small file per withdrawn digest.

**Test.** `RestoreCommandsTest.AWithdrawalCoversTheSameContentInANewerBackup`, which fails without the fix.
