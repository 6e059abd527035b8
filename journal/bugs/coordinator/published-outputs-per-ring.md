# A circuit publishes more than `max_published_outputs`

**Found by** reading, in independent tests of execution and of tenancy (promise G8), and then reproduced.

**How it showed.** A circuit squares 64 elements and may publish 1,280,000 outputs. Its plan for 20,000 records has N =
8192, and that for 2,000 records N = 4096. After a job of 20,000 records had used the whole count, jobs of 2,000, 2,000
and 1 record succeeded: 1,536,064 outputs. The tenant needs keys for both rings, here from a second circuit. Without it,
both plans had one ring, and the later jobs were refused.

**Cause.** The coordinator keeps one entry per secret and ring, and checked only that of the job's ring. Each ring has a
secret of its own, so none was flooded too little. But the documented count is per generation, and the statistical
distances of the rings add up.

**Fix.** The check sums the entries of all rings. The stored entries are unchanged, so earlier jobs count.

**Cost.** Published circuits in different rings now share one budget, as those in one ring always did.

**Test.** `NoiseUsageTest.PublishedOutputsAddUpOverThePlansOfAllRings`.
