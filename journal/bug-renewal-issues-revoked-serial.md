# After a total loss, a renewal gave a gateway a revoked serial number

**Found by** an independent test of recovery, as a regression of [derived serial numbers](bug-old-directory-unrevokes-node.md).

**How it showed.** The cluster directory came back from a backup that preceded a `revoke-node` of the gateway. After
`renew-certificates` and `restore`, homes with the later list refused the gateway's new certificate. By reading, another
`revoke-node` then missed the certificate that the first had issued.

**Cause.** Only the homes still had the list, so the directory used a revoked block of serial numbers.

**Fix.** A cluster's backup has the directory's revocation list. A restore merges it if a trusted authority has signed it, writes it to
`nodes/`, and replaces revoked certificates there. On several hosts, it then stops once, so that the operator copies those files.

**Cost.** One more field in the backup's index, which earlier releases ignore.

**Test.** `AuthorityCommandsTest.ARestoreRecoversTheNodeRevocationsOfItsBackup`, which fails without the fix.

## Open: a revocation that follows both backups, and recurring serial numbers

If no directory, backup or running node has a revocation, a renewal still uses its block. Repeating each lost `revoke-node` repairs
that, and is needed anyway, because the cluster accepts the revoked certificate again. A serial number also recurs when an old copy
renews, and after 16 renewals of a node.

Both follow from the derivation. Two copies in the same state can issue the same numbers, so a revocation that covers all that
the other may have issued also covers what it issues later. These were considered and not built:

| Option | Why not |
|---|---|
| Random serial numbers again | `revoke-node` from an old copy would silently leave a stolen host's certificate valid. That is worse than a refused handshake with a repair |
| Random ones only while no node responds | A renewal after the restore has the same problem, and an old copy could not revoke those |
| A bound on the time, as for tenants | etcd reads only a list of serial numbers |

`AuthorityCommandsTest.KnownIssueAnOldDirectoryIssuesUnusedNodeSerials` shows both.
