# O4: a small job waited for its tenant's backlog

**Found by** a replay of other job queues' bug reports. Behind 16 jobs of 30,000 records on two threads, the same tenant's job of one record took 16 s
instead of 0.02.

**Cause.** A tenant's jobs queue by [size class](../../decisions/task-memory.md#a-small-job-beside-its-tenants-huge-one), and in order of arrival within
a class. The first class held every job of up to one estimated core-second, which is a range of more than a thousand to one.

**Fix.** The classes start at 1/64 core-second. Above that, a job waits only for jobs that are at most eight times as large. On a local cluster, the small
job then took 0.05 s, against 0.04 s without a backlog, and none of the 16 finished before it.

**Cost.** Each class with a backlog has its tenant's weight, so a tenant can get 7 shares instead of 5. A tenant without a backlog is not affected.

**Rejected** without a prototype: letting a small job overtake within its flow. The entry above describes how that leaves the overtaken ranks ahead of
all later work.

**Test.** `SimulationTest.ASmallJobOvertakesItsTenantsBacklogOfLargerOnes`, for backlogs of jobs of 0.02 to 6 core-seconds.
