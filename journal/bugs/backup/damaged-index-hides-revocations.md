# F31: a damaged newest index made a restore ignore later revocations

**Found by** a review of the design, and shown by a tester of its leads.

**How it showed.** With one flipped bit in snapshot 3 and an old cluster directory, the restore of snapshot 1 revived a revoked certificate and a deleted tenant. The intact snapshot 2 had both facts.

**Cause.** The restore merged only the newest snapshot's ledger, and ignored its error.

**Fix.** It merges every readable snapshot and the copies of the directory and all coordinators, and names each one that it cannot read. It does so before it writes the tenants' records. By reading, a longer
retention period that only a later snapshot had could previously arrive after the first sweep had deleted restored results.

**Cost.** A restore reads every index. The identifier of a restore no longer depends on the other snapshots, so an interrupted restore of an earlier snapshot must be finished by the release that began it, or start again with empty disks.

**Tests.** `LedgerRecoveryTest.ARestoreMergesEveryReadableSnapshotAndNamesTheOthers` failed on 0.5.0. `AnExtendedPeriodThatOnlyALaterSnapshotHasOutlastsARestore` passed there too, since it does not race with a sweep.
