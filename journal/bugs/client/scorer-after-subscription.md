# HANG-8: subscribing to a newer catalog version stopped running scorers

**Found by** an independent test of tenancy.

**How it showed.** Each call of an existing scorer raised `NotFoundError`, although its version was still offered.

**Cause.** The gateway looked for an earlier version only among the tenant's own objects.

**Fix.** The tenant's record lists the last 1,024 versions to which it has subscribed, until it deletes their name. The
gateway finds those in the catalog. The activation of a pending version records the one that it replaces too, which an
independent test of this fix found missing after an upgrade.

**Rejected.** Accepting every offered version of the name would revive a deleted subscription, as in WRONG-8.

**Cost.** About 50 bytes of the tenant's record for each subscription.

**Tests.** `CatalogLimitTest.AnActivationRemembersTheSubscriptionThatItReplaces` and
`CircuitVersionsTest.AnEarlierSubscriptionRunsUntilItsNameIsDeleted`.
