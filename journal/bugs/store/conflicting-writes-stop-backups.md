# Three writers of one name stopped every backup (F26)

**Found by** a tester of the studies, and confirmed for public keys by a tester of the design review's leads.

**How it showed.** Three hosts in three zones ran `keys extend` or `study sync` at once. From then on every backup gave `UNAVAILABLE`, as did that tenant's rotations or listings, and no message named the object.
Two writers sufficed while a store was down.

**Cause.** Each store kept the version that reached it first, and neither a scan nor the repairer could decide without two equal ones. The tests for the fix showed two more: a store with an empty disk
could copy an unacknowledged version and so outvote the acknowledged one, and three hosts could each win the public key of another ring, with different signing keys.

**Fix.** [One store arbitrates, and the stores decide old conflicts where that is safe](../../decisions/conflicting-writes.md). An undecided name fails with its name, appears in the stores' status, and is marked in a backup.
A gateway refuses a public key of the current generation whose signer differs from that of the stored one.

**Tests.** `store.ConflictingWritesTest` and `store.ConflictHistoryTest` failed without the fix, except the test that a cut-off arbiter blocks no name. `cluster.ConflictingWritesTest` and
`KeyRotationTest.TheGatewayRefusesAPublicKeyThatIsMalformedOrOfASecondSigner` failed without the changes to the gateway and the client.

**Cost.** One more round trip for manifests, public keys and studies' objects. A snapshot's index has a new field, which 0.5.0 ignores.
