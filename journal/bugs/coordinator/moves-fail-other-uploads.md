# Moving other tenants fails a tenant's upload

**Found by** an independent test of the core.

**How it showed.** The operator moved one tenant every 3.4 s while another, which did not move, uploaded for 10 s. After
38 s the submission failed with "the upload token of part 0 ... has expired or is not that part's".

**Cause.** A move rebuilds both shards from etcd. Admissions are only in memory, so every tenant lost them, and the new
shard deleted their parts. The client learns of it only when it submits, and gives up after five uploads.

**Fix.** The old shard passes its admissions to the new one, with their numbers and their charges to the input quota.
Those of a tenant that has left are dropped, so its own upload starts again once, as after a change of coordinator.
Reloading only the moving tenant was not tried: it would need recovery code in each of the shard's components.

**Cost.** None. The open jobs of both shards still run again.

**Tests.** `test_upload_survives_moves_of_another_tenant`, and
`TenantMoveTest.OnlyTheMovedTenantLosesItsUploadsInProgress` for the stored parts and the quota.
