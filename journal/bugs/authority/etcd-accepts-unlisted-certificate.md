# L2: etcd and the homes accepted a revoked node's unlisted certificate

**Found by** the author of [the ledger](../../decisions/ledger.md#nodes), as a known issue. A reviewer then showed that b65e0cf8 had covered the case, and that five tests had been weakened.

**How it showed.** A copy of the cluster directory renewed the certificates while no coordinator ran, and was lost. After `revoke-node coordinator-0`, etcd still served that copy's certificate.
A home accepted a gateway's.

**Cause.** Both read only the serial numbers in the revocation list, and nobody knew that one.

## etcd

| Option | Result, all from reading except the last |
|---|---|
| Derive the X.509 serial number from the node's last revocation, and revoke the earlier ones | A certificate that follows a *lost* revocation has a number that nobody knows. b65e0cf8 had that gap too |
| A small space of serial numbers, of which the list revokes all but one | Fails with a probability of 1 in 4,096 at about 100 kB for each node, and an old list refuses the replacement |
| An intermediate authority for each node | Every existing authority has `pathlen:0` |
| A host name that changes with each revocation | All other clients of etcd need new certificates before any restart |
| **Name constraints on the authority that etcd trusts** | Chosen |

A client of etcd has the address `node@etcd.ID_N. ... .ID_1.NODE.keylease.internal`, with its node's revocations in ascending order. At its start, a metadata node gives etcd two copies of each authority.
One excludes the domains of all revoked nodes. The other permits only each revoked node's current domain. Go checks no signature of a trust anchor, so a temporary key signs the copies.

- It is a list of what is permitted, so lost records deny access.
- A later revocation only adds a label, so an etcd that has not restarted accepts the replacement. New nodes and renewals need no restart either.
- The order must be the same in every copy of the ledger. That of `revoked_serials` depends on the order of merges, so an identifier now exceeds those that its issuer knew.
- The replacement used to be listed, without following its own revocation. It now gets that identifier before the ledger does.

## Homes

A home may have a revocation that the cluster has lost, so it cannot require all of them, as a node does. Its situation is symmetric to that of a home with the cluster's later revocation and a thief with the lost one, and only
time separates them. An identifier therefore starts with the time, and a home refuses a certificate whose latest identifier precedes its node's latest revocation. Clocks matter only between two histories that a loss has split.
The operator's gRPC calls apply the same rule. [So do its connections to the stores](operator-accepts-unlisted-store-certificate.md).

## Earlier releases

Their certificates have no address, and a constraint cannot require one. Those of b65e0cf8 are [revoked by their derived numbers](revocation-omits-derived-serials.md). For the random numbers of still earlier releases,
`revoke-node` fails as b65e0cf8 did, if the directory lacked the node's certificate at its conversion. The first attempt inferred that from `authority/issued/`, on the wrong guess that it held only replaced certificates:
2e55e21 records the current one there too. The conversion now writes a marker into the ledger.

## Tests

| Test of b65e0cf8 | Now |
|---|---|
| `ARevocationCoversAnEarlierOfflineRenewalByAnotherCopy` | It asks a home as well as a store. `EtcdRefusesARevokedNodesUnlistedCertificates` asks etcd, and replaces the expected failure |
| `ARevocationFailsIfTheCurrentSerialMayBeRandom`, and the three tests that a renewal, a replacement and a removal hide no unknown serial number | `OldCertificateTest`, on the directory of 2e55e21 with a coordinator. For a worker the revocation is complete, and succeeds |

`ACertificateThatFollowsALostRevocationIsRefused` and `EtcdAcceptsLaterCertificatesWithoutARestart` are new.
