# A backup during `tenant move` reported the tenant as lost

**Found by** an independent test of the operator's tools.

**How it showed.** With continuous moves, 20 of 265 backups failed with "the backup has tenant east, which the cluster has lost", and advised a restore. Two of about 3,100
listings silently omitted the tenant.

**Cause.** The main shard's leader asks all shards for their tenants at once. A move's target could respond before the import, and its source after
it, so the tenant was in neither response. `tenant list`, `tenant usage` and `audit list` use the same call.

**Fix.** Each shard also reports its stubs. The leader asks again while a tenant has only stubs, unless their move counts are those of the previous attempt.

**Cost.** A field of `GetCellResponse`. While a moved tenant is really lost, each such call is made twice.

**Test.** `TenantMoveTest.AListingHasATenantThatMovesBetweenTheShardsResponses`.
