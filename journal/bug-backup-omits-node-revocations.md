# A backup from an old cluster directory omitted the nodes' revocations

**Found by** an independent test of the operator's tools.

**How it showed.** A backup ran from a copy of the directory that preceded a `revoke-node`. After a total loss and a restore, homes
refused the gateways' [revoked serial numbers](bug-renewal-issues-revoked-serial.md).

**Cause.** The backup read only the directory's revocation list.

**Fix.** It saves a coordinator's list instead if a trusted authority has signed that and it has every entry of the directory's.

**Rejected.** Merging the lists, as a renewal does. That signs a new list, so an unattended backup would need the authority's
passphrase and a writable directory.

**Cost.** One status call to each coordinator. One that does not respond delays the backup by 3 s.

**Test.** `AuthorityCommandsTest.ABackupFromAnOldDirectoryHasTheNodeRevocations`, which fails without the fix.

## Open: diverged lists

If each list has an entry that the other lacks, the backup keeps only the directory's. Keeping both needs another field in the index.
`AuthorityCommandsTest.KnownIssueABackupMergesDivergedRevocationLists` expects the failure.
