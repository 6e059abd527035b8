# After a restore, running clients and saved batches got `PLAN_MISMATCH`

**Found by** an independent test of the operator's tools.

**How it showed.** A hospital first used a batch size after the backup. After the restore its saved batch was refused, and so was
each call of that size from a client or scorer that had stayed open.

**Cause.** A plan is stored at the first request for its batch class, so the backup lacked it. Clients cache plans, and a batch
names its plan only by the digest.

**Fix.** If the coordinator lacks a plan, the gateway compiles the tenant's circuit versions for the batch's
size. It stores the plan that has the digest, and repeats the admission.

**Rejected.** Clearing the client's cache, which helps neither a saved batch nor an earlier client. And compiling only for restored
tenants: an independent test of the stores showed that undoing a restore loses plans too.

**Limits.** A plan of a circuit version or of keys that the restore has lost does not compile again.

**Cost.** An unknown digest takes up to four compilations per circuit version, whose outcomes are cached.

**Test.** `StateAfterBackupTest.ALaterPlanStillRunsBatches` and `.APlanOfAnUndoneRestoreStillRunsBatches`, which fail without the fix.
