# Stalled disks give the permanent DISK_FULL

**Found by** a tester of the admissions (promise A3). 0.5.0 has it too.

**How it showed.** With the almost empty disks of two stores frozen, `run` failed without a retry: "the jobs of tenant ... hold 16.1 kB, more than the 0 B that the stores have left; delete jobs".

**Cause.** A store reports 0 writable bytes while its disk is stalled. Of the two space checks in `CheckQuotas`, only the second excluded zero.

**Fix.** Both treat zero as unknown. Stores that are really full refuse the input themselves, with `DISK_FULL`. The stores still report zero, because that steers writes to other groups and keeps such a store from being chosen as a spare.

**Cost.** Full stores refuse a job after its upload has begun, as they already did for a tenant with explicit quotas.

**Test.** `StoreSpaceTest.TheZeroThatStalledDisksReportRefusesNoAdmission` failed without the fix.

**Still open.** With several groups, a stalled one adds zero to the sum, so a job gets `DISK_FULL` if the other groups alone lack room. `GroupHealth` would need the stores' `is_disk_stalled`, which was not attempted.
`StoreSpaceTest.KnownIssueAStalledGroupCountsAsFullBesideAnother` is an expected failure.
