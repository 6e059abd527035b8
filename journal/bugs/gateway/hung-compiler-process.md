# A hung compiler process blocked its plan

**Found by** reading the gateway's code, and reproduced with `SIGSTOP`.

**How it showed.** A gateway waited for a stopped compiler process without a timeout. Every call for that plan joined the same
compilation, which also kept its thread and the tenant's permit.

**Fix.** A compiler waits for nothing. The gateway kills one that has used no CPU time for 20 s, and compiles again, as after a
crash. A pause of the gateway itself does not count.

**Rejected.** A timeout for the whole compilation would refuse large circuits on a busy machine.

**A process that does not end (K38).** The gateway then waited for the killed process, which one in an uninterruptible wait delays for good. A thread of its own now reaps it.
`CompilerProcessTest.IsAbandonedIfItDoesNotEndAfterItsKill` hides the process's end behind a tracer. Such a process keeps its memory beside the next compilation's.

**Cost.** The gateway reads the process's CPU time every 20 ms.

**Test.** `CompilerProcessTest.IsKilledOnlyIfItUsesNoCpuTime`.

**Refuted, by reading.** A compilation that ends after its tenant's deletion stores no plan. Each home group has the tenant's
tombstone, and the coordinator adds no overflow group to a deleted tenant.
