# A write stayed in a slow store group if the other had just been slow

**Found by** an independent test of the servers (promise G7).

**How it showed.** A gateway was cut off from the stores for 4 s. Soon after, one of two groups dropped to 0.5 Mbit/s.
Submissions to it took 67 s or more, against 12 s without the cut.

**Cause.** An [overdue write](slow-store-never-catches-up.md#regression-a-write-stayed-in-a-slow-group) looked for a
healthy group only once. The other group still counted as slow then, for 30 s after its delayed write.

**Fix.** The write looks again each second. It still tries each group at most once. In the tester's script, the slowest
submission now takes 28 s.

**Cost.** A write that is nearly finished may start again in a group that has just recovered.

**Test.** `SimulatedGroupTest.AWriteOnASlowLinkIsRedirectedOnceAnotherGroupHasRecovered`.
