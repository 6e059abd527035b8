# A backup from an old cluster directory omitted the nodes' revocations

Superseded by [the ledger](../../decisions/ledger.md).

**Found by** an independent test of the operator's tools.

**How it showed.** A backup ran from a copy of the directory that preceded a `revoke-node`. After a total loss and a restore, homes
refused the gateways' [revoked serial numbers](../authority/renewal-issues-revoked-serial.md).

**Cause.** The backup read only the directory's revocation list.

**Fix.** It saves a coordinator's list instead if a trusted authority has signed that and it has every entry of the directory's.

**Rejected.** Merging the lists, as a renewal does. That signs a new list, so an unattended backup would need the authority's
passphrase and a writable directory.

**Cost.** One status call to each coordinator. One that does not respond delays the backup by 3 s.

**Test.** `AuthorityCommandsTest.ABackupFromAnOldDirectoryHasTheNodeRevocations`, which fails without the fix.

## Diverged lists

**Found by** reading. If each list had an entry that the other lacked, the backup kept only the directory's.

**Fix.** The backup appends each authentic list of a coordinator or of `nodes/` that adds an entry. The restore verifies each
signature by itself and merges them. The index's field is PEM text, so the format is unchanged, and an earlier restore reads the first.

**Tests.** `AuthorityCommandsTest.ABackupMergesDivergedRevocationLists`, which fails without the fix, and
`CommandTest.EachConcatenatedRevocationListNeedsItsOwnSignature`.
