# After a total loss, a renewal gave a gateway a revoked serial number

Superseded by [the ledger](../../decisions/ledger.md).

**Found by** an independent test of recovery, as a regression of [derived serial numbers](old-directory-unrevokes-node.md).

**How it showed.** The cluster directory came back from a backup that preceded a `revoke-node` of the gateway. After
`renew-certificates` and `restore`, homes with the later list refused the gateway's new certificate. By reading, another
`revoke-node` then missed the certificate that the first had issued.

**Cause.** Only the homes still had the list, so the directory used a revoked block of serial numbers.

**Fix.** A cluster's backup has the directory's revocation list. A restore merges it if a trusted authority has signed it, writes it to
`nodes/`, and replaces revoked certificates there. On several hosts, it then stops once, so that the operator copies those files.

**Cost.** One more field in the backup's index, which earlier releases ignore.

**Test.** `AuthorityCommandsTest.ARestoreRecoversTheNodeRevocationsOfItsBackup`, which fails without the fix.

## An old copy issued the serial numbers of running nodes again

**Found by** reading.

**Cause.** A renewal took the first number of the block that the directory had no certificate for.

**Fix.** The commands that collect revocation lists save an unknown number from a node's status as `issued/NODE/reported-serial`.
The next certificate follows the highest known number. A false report can only exhaust that node's own block.

**Test.** `AuthorityCommandsTest.AnOldDirectorySkipsTheSerialsOfRunningNodes`, which fails without the fix.

## Open: a revocation that follows both backups, and recurring serial numbers

If no directory, backup or running node has a revocation, a renewal still uses its block. Repeating each lost `revoke-node` repairs
that, and is needed anyway, because the cluster accepts the revoked certificate again. A serial number also recurs when an old copy
renews a stopped node's certificate, and after 16 renewals of a node.

No fix keeps the rule that `revoke-node` covers what another copy has issued:

- Let copy A revoke a node and copy B renew it, while no node responds. If B is first, its certificate must be revoked. If A is first,
  it should be valid. Each copy has the same files and inputs in both orders, so only a clock can distinguish them, and no
  guarantee may depend on clocks. `ARevocationCoversAnEarlierOfflineRenewalByAnotherCopy` tests the first order.
- etcd reads only a finite list of serial numbers, and A does not know how often B has renewed. All of B's numbers must therefore
  come from a finite set, and recur.

These were considered and not built:

| Option | Why not |
|---|---|
| Random serial numbers again | `revoke-node` from an old copy would silently leave a stolen host's certificate valid. That is worse than a refused handshake with a repair |
| Random ones only while no node responds | A renewal after the restore has the same problem, and an old copy could not revoke those |
| A bound on the time or an epoch, as for tenants | etcd reads only a list of serial numbers, and B cannot know A's epoch |
| A block for each day | Up to 11,680 entries for one revocation. A certificate whose issuer's clock was ahead would stay valid |
| Random low bits, and revocation by prefix | Impossible for coordinators and metadata nodes, which etcd checks. Earlier clients would accept a revoked gateway |
| Merging a home's list when its certificate is renewed | Homes are on the hospitals' hosts. For a local one, the operator's commands would then refuse running nodes |

`AuthorityCommandsTest.KnownIssueAnOldDirectoryIssuesUnusedNodeSerials` shows both.
