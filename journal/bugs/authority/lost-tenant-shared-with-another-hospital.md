# K44: a lost tenant's name could join two hospitals

**Found by** reading the journal, where it was [a stated limit](lost-tenant-reaches-successor.md).

**How it showed.** After a restore that lacked a tenant, `tenant create` with its name and a new home brought it back, with its certificates. The message came after the new certificate had been written.

**Cause.** The command cannot tell which hospital a new home is for, and guessed the earlier one.

**Fix.** It refuses with `ALREADY_EXISTS`, and names the three ways on: the earlier home, the tenant's identifier as NAME, or `tenant delete`. That refusal was [once rejected](../../decisions/ledger.md#names) because the home is at the hospital by then.
The identifier answers that, and one more command costs less than two hospitals that read each other's jobs.

**Cost.** A script that recreates lost tenants in new homes must pass the identifier.

**Test.** `TenantLedgerTest.ALostTenantOfTheLedgerKeepsItsNameUntilItsDeletion` now expects the refusal. It used to require that the same command succeeds.
