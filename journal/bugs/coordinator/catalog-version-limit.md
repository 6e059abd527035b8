# PROM-11: after 1,024 publications the catalog took no model again

**Found by** an independent test of tenancy.

**How it showed.** With every version withdrawn, `catalog publish` gave `LIMIT_EXCEEDED`.

**Cause.** The limit counted withdrawn versions. The circuit quota would have done the same at 16,000 publications.

**Fix.** The limit counts offered versions. Beyond 1,024 entries, the oldest withdrawn ones leave the record, except each
name's last, so numbers are never reused. The catalog has no circuit quota.

**Cost.** `catalog list` no longer shows the oldest withdrawn versions. Their objects stay, since subscribers' records
may refer to them.

**Test.** `CatalogLimitTest.WithdrawnVersionsLeaveRoomAndTheirNumbersAreNotReused`.
