# F34: a restore renewed the budget of a target that was newer than the backup

**Found by** a tester of the design review's leads.

**How it showed.** A circuit with `max_published_outputs` 4 published 4 outputs under a new target, and 4 more after a restore and `keys generate`.

**Cause.** The restore exhausted only the secrets that the backup named.

**Fix.** The ledger lists each target under which an output has been published. A shard exhausts a listed target of which its record has no published output. That one rule covers a restore, its undoing, and a lost tenant that is created again.

**Rejected.** Listing every target that has had a key. The coordinator would have to load each manifest, and a target that never published would be lost too.

**Limits.** The entry follows the first job's acceptance, and its result does not wait for that write. The ledger lists 1,024 targets per tenant, as many as a record holds.

**Cost.** 18 bytes and one write per target. A loss of metadata within seconds of a target's first published output now exhausts that target, where it used to renew it. Coordinators of 0.5.0 neither record nor forward the field.

**Tests.** `LedgerRecoveryTest.ARestoreDoesNotRenewTheBudgetOfALaterTarget` and `UndoingARestoreDoesNotRenewTheBudgetOfALaterTarget`. Both failed on 0.5.0.
