# K43 and K45: facts that every copy has lost

**Found by** reading the journal, where they were stated limits of [revocations](../authority/revoked-certificate-revived.md) and [generations](retired-generation-after-restore.md). Both reproduce.

**How they show.** K43: the cluster directory, the coordinators' disks and all snapshots precede a revocation, and the certificate works after the restore. K45: the coordinators' disks are rolled back to block-level snapshots, which
keep the generation logs' identifiers, and a retired generation is current after the restore.

**What is fixed.**

- Fewer histories lose every copy: see [F31](damaged-index-hides-revocations.md), [F32](../coordinator/failed-ledger-write.md) and [F33](../coordinator/fact-misses-ledger.md). Each command that changes a tenant now also adds its generation to the directory's ledger.
- If any ledger has a generation that the logs and the backup lack, the logs have been rolled back. The restore then treats them as lost, so **every** tenant needs new keys. It used to retire only that tenant's.
- A restore without complete logs says so, and lists the commands to repeat.

**No further fix is possible.** Take two histories that differ only in the revocation or rotation, and roll every copy back to before it. The restore gets the same bytes in both, so it does the same in both. To refuse the certificate in one,
it must refuse every certificate in the other.

For K45 that other history is every ordinary restore, and [replacing all keys each time](retired-generation-after-restore.md) was built and rejected. For K43 it is every restore without the coordinators' disks, also with a current cluster directory, and
no hospital could read a restored result until it had a new certificate, against G11. `tenant revoke --all` does that for the operator who needs it.

An undone restore still runs a retired generation while all coordinators that have the entry are down. The running ones cannot tell that from a stopped standby, and waiting would let one node stop the cluster. `cluster init` supplies the directory's copy.

**Cost.** None in ordinary use.

**Tests.** `LedgerRecoveryTest.ALedgerThatIsAheadOfTheGenerationLogsRevealsTheirRollback` failed on 0.5.0. `KnownIssueALossOfEveryCopyRevivesARevokedCertificate` and `KnownIssueARollbackOfEveryCopyRevivesARetiredGeneration` are the expected failures.
