# F26: beside nodes of 0.5.0, a spare can replace or hide an acknowledged definition

**Open** while a rolling upgrade lasts. **Found by** a tester of the fixes.

**Trigger.** A new gateway crashes after its version of a study's definition has reached only slot 0. Another version is acknowledged, one of its two disks is lost, and a spare takes that slot.

- A spare of 0.5.0 copies slot 0's version, which then has two copies. `study show` silently returned the unacknowledged definition in 3 of 3 runs.
- Metadata nodes of 0.5.0 do not set `was_in_sync`, so a new spare abstains, and the definition was `DATA_LOSS` in 2 of 3.

With every node upgraded, 4 of 4 runs passed.

**No code of this release can close it.** The copy of either version is [a defect of 0.5.0](../../decisions/conflicting-writes.md), whose own gateways leave such stray versions too. Every rolling upgrade, in any order, has a stage in which
the survivors and the spare all run 0.5.0, and then no changed line takes part. The exposure is that of 0.5.0, and ends once the metadata nodes and all stores are upgraded, which the changelog therefore puts before the gateways.

Two changes could shorten it. Neither was built:

| Change | Why not |
|---|---|
| A survivor that was not in sync serves no uncompared version to a candidate | It helps only if the survivors are upgraded before the spare. Beside metadata nodes of 0.5.0 both survivors would refuse, and the group would stay at two disks |
| Without `was_in_sync`, a spare uses the survivors' last readings of the record | A reading can precede the store's own exclusion, which turns the explicit `DATA_LOSS` into the wrong version |

**Test.** `ConflictingWritesTest.KnownIssueANameStaysUndecidedBesideMetadataNodesOfRelease050` shows the second case. The first needs a store of 0.5.0, which the tests do not build.
