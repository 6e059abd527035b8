# F49: jobs of several sizes multiplied a tenant's share

**Found by** a tester of the system's limits. Of two tenants of weight 1, the one with three job sizes got 31 core-seconds, and the other 11.

**Cause.** Each size class was a flow with the tenant's whole weight, in ranks and in admission. [An earlier fix](../worker/small-job-behind-own-backlog.md) had accepted that.

**Fix.** The tenants share the pool, and a tenant's flows share its part. A flow with a backlog has a *stretch*, which multiplies the distances of its ranks: the number of its tenant's flows with a backlog, over the fraction of the tenant's
recent service that they got. A change of over 15% rescales the flow's open ranks, at most four times a second. Admission divides a tenant's share among its flows.

| Option | Outcome |
|---|---|
| Divide the weight when a part arrives | A huge job keeps the ranks that it got alone, so three classes get 1 + 1/2 + 1/3 shares (calculated) |
| Divide it among all flows with jobs | One open small job would halve the share of its tenant's backlog |
| Let the measured service decay with time | Tried. With parts of several seconds, the ranks were rescaled again and again |
| **Rescale, and decay only when a backlog is served** | Chosen |

A flow without a backlog is still served on arrival, and a backlog keeps at least an equal part of its tenant's share. So small jobs that use over half of a share by themselves, without ever queueing, still take their tenant above it.

**Tests.** `SimulationTest.ATenantsShareDoesNotDependOnItsJobSizes`, where 0.5.0 gave the other tenant a quarter instead of half, and `SchedulerTest.JobsOfSeveralSizesShareTheirTenantsAdmissionLimit`, which also failed.
`SmallJobsCountTowardTheShareOfTheirTenantsBacklog` covers the measured part. The tester's script gives 19.1 and 21.5 core-seconds.

**Cost.** A rescaling visits every open job. The next one waits 0.1 ms for each part that it has changed.
