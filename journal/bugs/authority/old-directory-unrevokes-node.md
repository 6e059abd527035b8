# With an old copy of the cluster directory, a revoked node certificate became valid again

Superseded by [the ledger](../../decisions/ledger.md).

**Found by** an independent test of the operator's tools.

**How it showed.** The directory came back from a copy that preceded `revoke-node worker-0`, and the operator revoked
another node. After the next restart, a worker with the revoked certificate ran a job.

**Cause.** `revoke-node`, `renew-certificates` and `rotate-authority` replaced each node's revocation list with the
directory's. A node kept the union only in memory. `revoke-node` also missed a certificate that the node got after the copy.

**Fix.** A node's status has its signed list. The three commands first add the lists of the running nodes and of `nodes/`
to the directory's. Only a list that a trusted authority has signed counts, so a compromised node cannot revoke others.
`revoke-node` also revokes the certificate that the node presents in a TLS handshake. No list, in a tenant's home either,
is replaced by a subset of itself.

**Not chosen.** A node could save the union, but its configuration is read-only, its disk may be replaced, and other nodes
would learn nothing.

**Cost.** About 40 bytes per revoked certificate in each status, and one round of status calls per command. On several
hosts, `revoke-node` and `rotate-authority` fail while no node responds.

**Tests.** `AuthorityCommandsTest.AnOldDirectoryLearnsOfRevocationsFromTheNodes` and
`AnOldAuthorityKeepsTheSignedRevocationsOfStoppedNodes`.

## New nodes and homes got the shorter list

**Found by** reading, after the fix above.

**Fix.** `cluster configure` collects the lists too. So do `tenant create` and `tenant issue-certificate`, from the
coordinators, and a `cluster up` that adds nodes, from `nodes/`.

**Cost.** One round of status calls, which takes 3 s if one of those nodes hangs.

**Test.** `AuthorityCommandsTest.AnOldDirectoryGivesLaterRevocationsToNewNodesAndHomes`, which fails without the fix.

## An old copy could not revoke the later certificate of a stopped node

**Found by** reading. `revoke-node` succeeded, and the certificate of a stolen host stayed valid.

**Cause.** Serial numbers were random, so only the lost directory and that host had it.

**Fix.** A node's serial numbers come in blocks of 16, derived from the authority, the node's name and the block's index.
Renewals use the first unrevoked block, and a revocation lists all of it. An old copy finds that block from the running nodes'
lists. The servers and etcd read the same kind of list as before.

**Rejected.** Revoking by name and date, which etcd does not understand. A counter with a revoked range above its last known
value, which misses a copy that is more renewals behind than the range is long.

**Cost.** A revocation has 16 entries, and 32 during a rotation. A serial number recurs after 16 renewals of one node, or when an
old copy renews, although RFC 5280 asks for unique ones. While no node responds, an old copy can issue a certificate in a
block that was revoked later. The hosts refuse it, and `cluster init` or another renewal replaces it.
[After a total loss](renewal-issues-revoked-serial.md), that needs a backup with the revocation.

**Limits.** A certificate of an earlier release has a random number, so an old copy revokes it only while the node presents it.
A node that the copy's topology lacks must first be added with `cluster configure`.

**Test.** `AuthorityCommandsTest.AnOldDirectoryRevokesTheLaterCertificatesOfAStoppedNode`, which fails without the fix.

## Hosts kept the list that an old copy wrote while no node responded

**Found by** reading.

**Cause.** `cluster configure` cannot know revocations that only stopped hosts have, and a recovery needs it then. No later step
compared the lists. With running nodes, it also left the old list in the directories of unchanged nodes.

**Fix.** `cluster init`, which follows every `configure` and waits for all nodes, collects their lists. Both commands write the
union to all of `nodes/` and replace revoked certificates there. After its other work, `init` fails while a node lacks an entry
or presents a revoked certificate, or while an etcd runs that started without a list.

**Not chosen.** Nodes could exchange their lists. That would not reach etcd, which reads a file of the read-only configuration.

**Limits.** Such a host accepts the revoked certificate from its start until the operator has copied the list.

**Cost.** One round of status calls in `init`, which also fails while a `revoke-node` has nodes without the list.

**Test.** `AuthorityCommandsTest.InitializationRequiresEveryRevocationOnEveryHost`, which fails without the fix.
