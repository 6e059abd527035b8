# L2: a revoked certificate was trusted again

**Found by** independent tests of recovery. It was a known issue.

**How it showed.** After `revoke-node` and `tenant revoke --all`, the cluster and its directory came back from earlier backups. With the programs of b65e0cf8, a worker with the
revoked certificate attached and served, and so did a tenant's certificate that no backup knew. A renewal then gave the node a serial number that homes refused.

**Cause.** Every certificate of the authority was valid unless a record refused it, so losing a record granted access. A node's serial numbers were derived, and
[recurred](renewal-issues-revoked-serial.md).

**Fix.** [The ledger](../../decisions/ledger.md). A certificate must be listed, serial numbers are random, and the coordinators hold a copy that an old directory merges. A local
restore that cannot prove that their copies are complete replaces all node certificates. Both certificates above are now refused.

**Limits.** A certificate that a surviving copy lists, and whose revocation every copy has lost, is valid until the operator repeats the command. That concerns tenants, and the nodes of a
cluster on several hosts, which also accept unlisted certificates until then. The decision explains that, and the limit of etcd.

**Tests.** `NodeRevocationTest.ARevocationThatATotalLossForgetsRevivesNoCertificate`, `AnOldDirectoryIssuesUnusedNodeSerials`, which was the expected failure,
`TenantLedgerTest.ALostCertificateIsRefusedAndCanBeRevoked`, `ANewerBackupOrDirectoryRevivesNoCertificateAfterARevocationOfAll` and
`TheCoordinatorsKeepWhatAnOldDirectoryAndTheBackupLack`. `CertificateHistoryTest` simulates takeovers, moves and old metadata.
