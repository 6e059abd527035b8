# WRONG-14: the pages of a cluster's audit log skipped events

**Found by** an independent test of tenancy.

**How it showed.** An exporter followed `next_page_token` while six tenants ran jobs, and missed 3 to 5 of about 6,000
events.

**Cause.** The tenants are read one after another, but the token was one sequence for all. An event that was committed
after its tenant had been read could lie before the token.

**Fix.** The token has each tenant's last sequence. A stored token of the earlier form still continues at its event.
The first version of this fix forgot `--since` for tenants without an event on the page, as an independent test found.

**Rejected.** Ending a page before the time at which the first tenant was read depends on the shards' clocks.

**Cost.** A token has about 17 bytes plus the name for each tenant. A late event appears on a later page than slightly
newer events of other tenants.

**Tests.** `AuditPagingTest.ATokenKeepsTheStartTimeForEveryTenant` and
`AuditPagingTest.ALaterPageHasAnEventThatIsOlderThanTheEndOfAnEarlierOne`.
