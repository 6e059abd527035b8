# PROM-18: preparing or discarding a generation gave no audit event

**Found by** an independent test of tenancy.

**How it showed.** `keys generate --prepare`, with or without `--discard-prepared`, left the audit log unchanged.

**Cause.** `PrepareGeneration` committed the record without an event.

**Fix.** The commit has a `change_keys` event with the detail `prepared`, after one with `discarded` if it replaces a
prepared generation. The fault check now expects the event.

**Cost.** None.

**Test.** `CommandTest.PreparingAndDiscardingAGenerationAreAudited`.
