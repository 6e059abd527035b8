# L2: the operator's connections to the stores accepted a revoked node's unlisted certificate

**Found by** the author of [the same fix for homes](etcd-accepts-unlisted-certificate.md), as a stated limit.

**How it showed.** A copy of the cluster directory renewed the certificates while no coordinator ran. After `revoke-node store-0`, the connections of a backup, a restore,
an upgrade and a decommissioning still accepted that copy's certificate of `store-0`.

**Cause.** Frames check revoked serial numbers and the process's `NodeListing`, which only a node has. The rule for the others was in the gRPC channel alone.

**Fix.** `StoreConnection` gives its runtime the function that the operator's gRPC calls use, so a store's certificate must follow the latest revocation of its node. The refusal is `UNAVAILABLE`, and the other two stores still form a quorum.

**Rejected.** A `NodeListing` for the command. It belongs to the process, and a directory with a revocation that the cluster has lost would then refuse every later certificate.

**Test.** `NodeRevocationTest.TheOperatorRefusesARevokedStoresUnlistedCertificate`, which failed without the fix.
