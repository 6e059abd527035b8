# PROM-1: a restore charged tenants for results that did not exist

**Found by** an independent test of the operator's tools.

**How it showed.** After the deletion of every restored job, `stored_result_bytes` was still 3.7 to 5.0 MB.

**Cause.** The tenant's record is copied last, and counts the jobs that finished during the backup.

**Fix.** The restore computes the count from the backup's job records, before it writes the tenant's record. That also
corrects earlier backups.

**Cost.** One more pass over the backup's pages.

**Test.** `RestoreTest.TheResultQuotaCountsOnlyTheRestoredJobs`.
