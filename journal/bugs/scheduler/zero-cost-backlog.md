# F48: a backlog with an estimate of zero stopped the other tenants

**Found by** a tester of the system's limits. Under a fixed parameter set, a product with one number has an estimate of 0 s. Another tenant's job of one record waited 14 to 21 s, until that backlog's last part was dispatched.

**Cause.** Only arithmetic was charged. Parts without any got the current virtual time as their rank, never advanced it, and counted toward no limit. Their measurements were ignored, and their jobs shared the smallest size class.

**Fix.** A chunk costs at least 50 µs plus 1 ns per byte that it reads and writes (`GetMinChunkSeconds`). That holds for the first estimate, the learned one, a merged batch and the size class, and so for ranks, admission and late binding.
It is a lower limit and not a surcharge, so that the estimates of other plans stay as they were.

**Tests.** `SimulationTest.ABacklogWithoutArithmeticDelaysOnlyItsTenant`, which measured 11.2 s on 0.5.0 against its limit of 0.6. `InvariantChecker` requires a positive cost of every task. In the tester's script, the slowest of 377 small jobs takes 0.08 s.

**Cost.** None measured.
