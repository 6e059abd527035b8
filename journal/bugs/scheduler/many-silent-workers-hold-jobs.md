# Jobs waited 11 s on workers that were cut off together

**Found by** a tester of the limits, in `thousand` at 576,000 jobs a minute. It is not in the list of known bugs.

**How it showed.** After 350 of 1,000 workers were cut off, p99 was 6 to 7 s and the slowest job took 11 s, in four of four cuts.

**Cause.** Two rules each guard against a fault of the coordinator, and together they left no remedy. If more than four peers are late at once, [none is detached for 10 s](../../decisions/coordinator-scale.md).
The stall detector avoids at most an eighth of the pool, so it hedged the tasks of 125 workers at a time, and the others got new ones.

**Fix.** A worker that would have been detached, after 2 s, is *silent* instead. It counts as stalled, outside the limit of an eighth, until it is heard again.
So it gets no tasks and serves no keys, and its tasks are hedged. Nothing is cancelled and no worker attaches again, which is what had made a stall of the leader repeat itself.

Two things keep a slow leader from multiplying work. Missed heartbeats are counted in ticks of its own loop, and no worker is silent unless a third of the pool is responsive.

| 30 simulated workers, 100 jobs a second | Before | After | After, without the rule of a third |
|---|---|---|---|
| 10 are paused for 8 s: the slowest job | 7.9 s | At most 3 s | At most 3 s |
| 28 are paused for 4 s: hedged tasks | 40 | 40 | 137 |

**Rejected on paper.** A higher limit for the stall detector, which cannot tell a silent worker from one that waits for a slow store.

**Cost.** The keys of silent workers are loaded elsewhere even if they return a second later. Two more passes over the workers' links every 0.4 s.
If more than two thirds of the pool are lost, jobs still wait 10 s.

**Tests.** `SilentWorkersTest`. The first case failed without the fix, and the second without the rule of a third.
