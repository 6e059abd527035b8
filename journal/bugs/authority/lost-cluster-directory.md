# After a loss of the cluster directory, the nodes refused their intact disks

**Found by** an independent test of the backup's fixes.

**How it showed.** DIR was lost, and `cluster configure` created it again from the same topology. Every store and metadata
node then stayed `recovering`, and advised moving its data away. 2e55e21 had served those disks.

**Cause.** A regression of [the disks' histories](../store/store-disk-of-another-history.md). A new directory gets a new
cluster identifier, and a disk with another one has no vote. Nothing told the operator how to get the old one back.

**Fix.** If the disks agree with each other but not with the configuration, the nodes still change nothing, and name the
identifier to write to `DIR/cluster-id`. For a cluster that was upgraded, and so has none, they ask for an empty file.
The manual has the whole procedure, including the tenants' new certificates.

**Rejected.** Adopting the identifier of agreeing disks. A new cluster, or an added store group, on machines that were
not erased looks exactly the same, and would serve or merge another cluster's data. Only the operator knows which it is.

**Cost.** This recovery has one more step than in 2e55e21, and needs a second restart unless the identifier is taken
from a host's old `config.json` beforehand.

**Test.** `LostDirectoryTest.TheDisksServeUnderTheIdentifierThatTheNodesName` follows the manual's procedure.
