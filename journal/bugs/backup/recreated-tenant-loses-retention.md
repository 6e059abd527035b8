# A tenant that a restore had lost came back without its retention periods

**Found by** a tester of the operator's tools.

**How it showed.** `tenant create` and `tenant update --retention 3600` followed the backup. After the restore and the repeated `tenant create`, results were kept forever.

**Cause.** The creation started from the defaults, and the ledger's periods only extended them.

**Fix.** A period that the command does not give is the ledger's last. The restore first adds the periods in the coordinators' generation logs to the ledger, so an extension counts even if every copy of the ledger lacks it.

[Other tenants](restore-reverts-shortened-retention.md) get a shorter period only with proof that it is the newest, because it would delete restored results. This one has none. If the ledgers and the logs are all old, it gets an earlier period,
as it would from a snapshot of that time. A period in the command is still only extended.

**Cost.** A restore reads the generation logs once more.

**Test.** `LedgerRecoveryTest.ALostTenantIsCreatedAgainWithItsLastPeriods`, which failed without the fix.
