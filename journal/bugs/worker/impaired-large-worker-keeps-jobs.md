# Jobs stayed on an impaired large worker beside idle smaller ones

**Found by** an independent test of the servers (promise G7).

**How it showed.** Only one of three workers had room for all keys of a job. With its link at 300 kbit/s, or cut off from
one of two store groups, most of six jobs were unfinished after 90 s. The others ran them within 3 s once it was killed.

**Cause.** A worker that had to stream the keys got no task while a larger one was active, and a stalled or partly cut-off
worker is active. So every hedge and retry returned to it.

**Fix.** The preference counts only the workers that are not stalled and lack no store group, unless the smaller worker
lacks one too. In the tester's two cases, the jobs now finish within 3 s.

**Cost.** During a stall of the only large worker, smaller ones stream keys and may evict their own.

**Test.** `ImpairedLargeWorkerTest`.
