# A restore reinstated a retention period that an earlier release had lifted

**Found by** an independent test of the operator's tools.

**How it showed.** `--retention 0` followed a backup and preceded the upgrade. The restore of that backup deleted a result under the
earlier period.

**Cause.** Only this release's `tenant create` and `tenant update` [recorded the periods](restore-reverts-retention.md).

**Fix.** `cluster up` and `cluster init` record those of each tenant that has no record in the cluster directory.

**Limits.** On several hosts, `cluster init` must follow the upgrade.

**Cost.** One file per such tenant, written once.

**Test.** `StateAfterBackupTest.ARetentionPeriodThatAnEarlierReleaseLiftedStaysLifted`, which fails without the fix.
