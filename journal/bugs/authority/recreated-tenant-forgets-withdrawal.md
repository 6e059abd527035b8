# A tenant that a restore had lost gave a withdrawn target a key to its new secret

**Found by** an independent test of the operator's tools.

**How it showed.** A tenant was created after the backup, and withdrew a target. After the restore and a repeated
`tenant create`, a second host's `keys generate` uploaded a switch key to that target.

**Cause.** The restore applied key restrictions and SEAL fingerprints only to the backup's tenants, and a shard applied
`acknowledged-keys` only to the records that it already had.

**Fix.** A shard applies that file when it creates a tenant, before it serves it. The restore writes the fingerprints of
tenants that the backup lacks to every group, because their home groups are not chosen yet.

**Cost.** Up to 32 MiB per group for each such tenant with SEAL secrets.

**Test.** `GenerationLogTest.ATenantThatARestoreHasLostKeepsItsRestrictionsAndFingerprints`, which fails without the fix.
