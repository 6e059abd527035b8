# LOSS-5: a metadata recovery stopped the audit archive, and a restart hid archived events

**Found by** an independent test of the stores.

**How it showed.** After a recovery from a copy of one metadata directory, a tenant's events never left etcd and backups
failed. After the next restart, `audit list` lacked 1,540 of 2,144 events.

**Cause.** The copy had events that a lost term had since stored, in a block that it had then replaced. Their block's
name lay in that tombstone, and `DELETED` was retried forever. The next term stored them together with all newer events,
in one block that spanned the gap, and a listing skipped every event below the last one that it had read.

**Fix.**

- `DELETED` for a block of recovered events means that they are stored, or have expired.
- A listing merges blocks by sequence. That also shows the events that an existing spanning block hid.
- A reconciliation reads the last stored sequence from the blocks' names. Otherwise, with a clock that is behind, new
  events could get sequences inside stored blocks or their tombstones. A test showed this before the fix.

**Rejected.** Dropping recovered events up to the adopted `archived_audit_sequence` is not enough, because the copy of
the tenant's record can be older than the last block.

**Cost.** One more store listing per tenant in a reconciliation. No format changed.

**Tests.** The three cases of `AuditRecoveryTest`.
