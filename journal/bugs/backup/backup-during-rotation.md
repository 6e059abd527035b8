# A key rotation during a backup was reported as lost data

**Found by** an independent test of the operator's tools.

**How it showed.** A tenant ran `keys generate` while `cluster backup` copied its keys. The backup failed with `DATA_LOSS`, and advised restoring
an earlier one, although the cluster was healthy.

**Cause.** The backup repeats its copy of the definitions if their tombstones change, but its last scan preceded the copy of the keys. A key that
was deleted in between was missing, while the tenant's record still named its generation.

**Fix.** One more scan follows the copy.

**Cost.** That scan, which reads no content.

**Test.** `BackupDuringRotationTest`.
