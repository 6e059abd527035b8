# New inputs did not skip a slow store group

**Found by** an independent test of the core.

**How it showed.** With one of two groups behind a link of 10 Mbit/s, an upload of 120 MB failed in two of three runs.
With that group stopped, it took 2.7 s.

**Cause.** A group counted as slow only while one process had many unfinished writes to it. A slow or failed write left
no trace, and small probes found the group healthy.

**Fix.** For 30 s after a failed write, a process ranks the group last for all new objects. After a write of an input or
a result that took over 3 s, it does so for those.

**Rejected.** Trying the next group after a timeout could store one name in two groups.

**Cost.** Each gateway and worker tries the slow group again every 30 s. A key whose upload failed can be stored twice.

**Test.** `SimulatedGroupTest.ConsecutiveResultsPassOverAGroupAfterOneSlowWrite`.
