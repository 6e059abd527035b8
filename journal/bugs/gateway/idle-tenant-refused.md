# PROM-6: a tenant without open jobs was refused once others had queued 8,320

**Found by** an independent test of execution.

**How it showed.** Four tenants filled the queue one after another, and a fifth's first job got `OVERLOADED`.

**Cause.** The shares of successive tenants (1/2, 1/4, 1/6, ...) add up to more than 1, and a hard limit then refused
everybody.

**Fix.** Only the shares decide. Their sum grows with the logarithm of the number of tenants, and a shard's limit of
250,000 jobs still bounds memory.

**Cost.** With 40 tenants that arrive in the worst order, the queue can be about twice as long.

**Test.** `PartialFailureTest.ATenantWithoutJobsIsAdmittedBesideTheBacklogOfOthers`.
