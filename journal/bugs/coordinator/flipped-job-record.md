# One flipped bit in the leader's copy of a job's record lost the acknowledged result

**Found by** a tester of the core, who flipped a chosen bit in a running coordinator.

**How it showed.** In the 4 s between a job's outcome and its archival, a bit of its result's digest changed. The job stayed `succeeded`, its result was `NOT_FOUND` for good, and every backup of the cluster failed.

**Cause.** The archiver wrote the copy in memory under a new digest, and then deleted etcd's intact one.

**Fix.** A record keeps the CRC-32C of its serialization. `JobTable::VerifyRecord` checks it before the record is sent, listed, archived or copied within etcd. A mismatch ends the session, so nothing more is committed,
and the next leader reads etcd. An abort would have been as safe, but would have cost a node that only an operator or a service manager restarts.

**Test.** `test_a_corrupt_job_record_never_replaces_the_durable_one` fails with 0.5.0, at the backup.

**Cost.** One CRC of about 500 bytes per commit and per use.

**Remains, from reading.** The parsed records have no checksum: that of an open job until its outcome is serialized, and a tenant's, which is changed in place and committed whole. A flip in a tenant's retention period
would be committed with its next change. Nobody has tried that.
