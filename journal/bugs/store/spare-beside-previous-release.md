# F26: beside nodes of 0.5.0, a spare can replace or hide an acknowledged definition

**Open** while a rolling upgrade lasts. **Found by** a tester of the fixes. It has no test in the project, because it needs the programs of 0.5.0.

**Trigger.** A new gateway crashes after its version of a study's definition has reached only slot 0. Another version is acknowledged, one of its two disks is lost, and a spare takes that slot.

- A spare of 0.5.0 copies slot 0's version, which then has two copies. `study show` silently returned the unacknowledged definition in 3 of 3 runs.
- Metadata nodes of 0.5.0 do not set `was_in_sync`, so a new spare abstains, and the definition was `DATA_LOSS` in 2 of 3.

With every node upgraded, 4 of 4 runs passed.

**Not tried.** A survivor that was not in sync should serve no uncompared version to a candidate. Until then, the changelog says to upgrade the gateways last; that order was not tested.
