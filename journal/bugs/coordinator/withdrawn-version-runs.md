# PROM-17: a withdrawn version ran if an earlier version had the same content

**Found by** an independent test of tenancy.

**How it showed.** After publishing A, B and A, the withdrawal of version 3 succeeded and its subscriber's jobs still ran.

**Cause.** Jobs and subscriptions name a digest, which version 1 still offered.

**Fix.** A withdrawal covers every offered version with the same content, and lists them. Repeating it spares a later
publication of that content. An independent test of this fix found that it missed a withdrawal from before the upgrade.
So a gateway lets the latest version of a content decide, and a repetition covers the earlier versions.

**Cost.** None measured; subscribers of the earlier number stop too.

**Tests.** `CatalogLimitTest.ARepeatedWithdrawalCoversAnEarlierVersionWithTheSameContent` and
`CircuitVersionsTest.AWithdrawalCoversTheVersionsWithTheSameContent`.
