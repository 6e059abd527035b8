# A restore reinstated a lifted retention, and deleted the restored results

**Found by** an independent test of the operator's tools.

**How it showed.** `--retention 0` followed the backup. After the restore, a result was deleted under the old period.

**Cause.** The cluster directory did not record settings.

**Fix.** It records both retention periods. The restore writes the longer of the recorded period and the backup's into the
tenant's record, before any coordinator runs. It never shortens one, because the directory may be the older of the two.

**Cost.** One file per tenant. A period that was shortened after the backup must be shortened again.

**Test.** `RestoreCommandsTest.AnExtendedRetentionOutlastsARestore`.
