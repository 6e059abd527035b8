# SEC-3: a gateway served revoked certificates during an unfinished restore

**Found by** an independent test of recovery.

**How it showed.** A restore was interrupted after etcd had started, and a gateway started. A revoked certificate and a
deleted tenant each read and deleted a result.

**Cause.** Only the operator's directory knew of the restore.

**Fix.** The restore writes each tenant's record to the stores with `is_restoring`, so no coordinator ever has it without
the flag. The coordinator refuses every request of such a tenant. The restore clears the flags after it has reapplied the
removals. A tenant that is newer than the backup is created together with its deletion or its revocations.

**Rejected.** One marker for the cluster would need every shard to read it at each takeover, and to learn of its removal.
A field of the tenant's record already survives failovers and moves.

**Cost.** Two fields of the tenant's record, and one commit per tenant.

**Test.** `RestoreTest.AGatewayServesNoTenantBeforeTheRestoreHasFinished`.
