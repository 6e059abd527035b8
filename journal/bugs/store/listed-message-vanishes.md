# A study's message could be listed, and then vanish (K1)

**Found by** a reading of the journal: [the first fix](unacknowledged-write-in-a-listing.md) stated both cases as limits. Each was reproduced in the simulator.

| Case | Cause | Fix |
|---|---|---|
| Two full stores refused the message, and later recorded its name | The names counted as copies | A store omits a name that it has provably never acknowledged. One that it recorded during a catch-up still counts, so a lost disk hides no acknowledged message |
| One store had the message, was cut off during a decommissioning's copy, and then shared it | The listing read the sealed group, which was about to be erased | The listing first writes to the successor what only the sealed group has |

**Tests.** `ConflictingWritesTest.AListingOfAcknowledgedObjectsOmitsARefusedWrite` and `SuccessionTest.AListedObjectThatTheCopyHasMissedOutlastsItsGroup`. Both failed without the fix.

**Cost.** While one store is down and another is full, a study's listing is `UNAVAILABLE` if the full one lacks a message, because an acknowledged message and a refused one then look the same.
During a decommissioning, a listing copies its messages, [unless the successor is full](listing-needs-space-in-successor.md).

**Remains.** A full store that has restarted without [its checkpoint](restarted-full-store.md) cannot tell its disk from an old one, so its names count. Omitting them could hide an acknowledged message.
