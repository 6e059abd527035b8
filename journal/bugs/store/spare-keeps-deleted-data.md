# SEC-6: a store that returned as the spare kept a deleted tenant's data

**Found by** independent tests of the stores and of tenancy.

**How it showed.** A spare replaced a store, which then returned. After `tenant delete`, the three members held no
content, and the returned store all 1,112,848 bytes.

**Cause.** A store without a slot follows no peer, so it learned of no deletion. A candidate whose promotion was
cancelled kept its partial copy in the same way, and a store that was full when replaced could never be chosen again.

**Fix.** A store erases its index and content once it has stored a committed membership in which it is neither a holder
nor the candidate, and its peers have confirmed its history. A disk of another history is set aside instead. It checks the
stored membership again after closing, since it may have become a candidate meanwhile. A store with `quarantine/` waits
until the operator has removed that, and says so. `tests/models/spare_store.pml` now includes the erasure.

**Rejected.** Following only the tombstones needs a second kind of cursor, and leaves a full spare full.

**Cost.** A replaced store copies everything when it is needed again. It erases nothing while it is down.

**Tests.** `DiskHistoryTest.AReplacedStoreErasesItsObjectsOnceItIsTheSpare` and `ACancelledCandidateErasesWhatItCopied`.
