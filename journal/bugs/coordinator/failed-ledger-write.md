# F32: a failed ledger write counted as written

**Found by** a review of the design, and shown by a tester of its leads.

**How it showed.** The coordinators' disks were full during `tenant revoke`. It succeeded, both nodes reported `serving`, and a restore with an older cluster directory let the certificate read a result.

**Cause.** The replica advanced its written revision after an error. It also replaced a file that it had failed to read, and gave up sending an entry to another coordinator after a minute.

**Fix.** Reads, writes and transmissions are repeated every 0.5 s until they succeed. The node is `degraded` meanwhile, and also once a read or write has taken 10 s. Only a file whose digest is wrong is replaced
unread. `tenant revoke`, `tenant delete` and `catalog withdraw` take effect, but fail with `UNAVAILABLE` if no coordinator has saved the entry within 10 s.

**Cost.** A file with a bad sector keeps its node `degraded` until the operator removes it, as the status says. Two new fields of a response, which 0.5.0 neither sets nor reads, so its coordinators count as having saved.

**Tests.** `LedgerHistoryTest.AFailedWriteIsReportedAndRepeated`, `AFileThatCannotBeReadKeepsItsEntries` and `ACoordinatorReceivesTheFactsOfALongPartition`, and
`LedgerRecoveryTest.ARemovalThatNoCoordinatorCanSaveIsReported`. All failed on 0.5.0.
