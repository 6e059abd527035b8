# HANG-7: `keys generate` replaced a working subscription by a withdrawn version

**Found by** an independent test of tenancy.

**How it showed.** A subscription waited for keys and was withdrawn. A routine rotation activated it, and every job of
the name then failed.

**Cause.** `CanRun` asked only the compiler.

**Fix.** A withdrawn version cannot run. So it is never activated, never blocks a change of keys, and never keeps its
name from a new subscription. Key selection reports it in `skipped_circuit_errors`.

**Cost.** Key selection reads the catalog.

**Test.** `CircuitVersionsTest.ANewGenerationDoesNotActivateAWithdrawnVersion`.
