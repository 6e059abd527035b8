# With an old cluster directory, `tenant create` gave a new home an existing tenant

Superseded by [the ledger](../../decisions/ledger.md).

**Found by** an independent test of the operator's tools, from reading the code.

**How it showed.** The directory lacked a tenant. `tenant create` of its name into a new home issued an `admin`
certificate for it. The tenant had no circuit or keys yet, so its quota also went from 5 to the default.

**Cause.** Only the directory's certificates distinguished a tenant in use from the record of a failed creation.

**Fix.** The record's serial numbers, circuits and keys count too. A failed creation can also leave a serial number
there, so the directory marks each as `SERIAL.undelivered` until it has stored the certificate.

**Cost.** One more file write per certificate.

**Tests.** `TenantCreationTest.AnOldClusterDirectoryDoesNotCreateAnExistingTenant`.
`ACertificateThatReachedNoHomeDoesNotPreventARepetition` checks that a failed creation can still be repeated.
