# One flipped bit in the leader's copy of a job's record lost the acknowledged result

**Found by** a tester of the core, who flipped a chosen bit in a running coordinator.

**How it showed.** In the 4 s between a job's outcome and its archival, a bit of its result's digest changed. The job stayed `succeeded`, its result was `NOT_FOUND` for good, and every backup of the cluster failed.

**Cause.** The archiver wrote the copy in memory under a new digest, and then deleted etcd's intact one.

**Fix.** A record keeps the CRC-32C of its serialization. `JobTable::VerifyRecord` checks it before the record is sent, listed, archived or copied within etcd. A mismatch ends the session, so nothing more is committed,
and the next leader reads etcd. An abort would have been as safe, but would have cost a node that only an operator or a service manager restarts.

**Test.** `test_a_corrupt_job_record_never_replaces_the_durable_one` fails with 0.5.0, at the backup.

**Cost.** One CRC of about 500 bytes per commit and per use.

## A tenant's record

A tenant's record is changed in place and committed whole. With one bit of `key_quota_bytes` flipped in the leader, the next `tenant update --weight` saved the wrong quota.

**Fix.** The registry keeps the CRC-32C of each record as it was committed, without the fields that jobs change. `Registry::VerifyTenant` compares it before each change, before the record goes to the stores, the ledger, a backup
or another shard, before a retention period deletes a job, and every 10 s. A mismatch ends the session. Reading the record from etcd before each change would have made every change asynchronous.

**Test.** `test_a_corrupt_tenant_record_never_replaces_the_durable_one` fails with 0.5.0, at the quota.

**Cost.** Two more copies and serializations of the record per change, and one per tenant every 10 s. A job adds none.

## The other records (the rest of K13)

No checksum covered an open job's parsed record, a tenant's usage counts, or the ledger. Reading found the same for the shard's record and a tenant's watermark. All change in place and are then saved whole.

**Fix.** One class, `MessageChecksum`, covers them all, and now the tenant's record too. A change verifies the CRC-32C of the serialization before it and updates it afterwards, and a mismatch stays recorded until the owner checks before a commit.
A mismatch ends the session. The ledger is not in etcd, so `ProtectedLedger` restores it from a serialized copy instead, as it does the entries that wait for a peer.
An open job's record is constant except through its checksum. Every test of `SimulatedShard` asserts that no mismatch occurred, so a change that bypasses one fails there.

Verifying the usage only once per batch would be cheaper, but a busy tenant is always in an open batch, and would have no protection.

**Tests.** `test_corrupt_usage_counts_never_replace_the_durable_ones`, `test_a_corrupt_open_job_never_replaces_the_durable_one` and `test_a_corrupt_ledger_never_replaces_the_durable_one`.

**Remains, from reading.** A flip during a change, or in a message on its way to a commit, precedes its checksum. A request can read a flipped setting for up to 10 s.
