# Accepted jobs lost their space to results and keys without a reservation (the rest of K26)

**Found by** a tester of the core, on stores of 300 to 400 MB. In each case an accepted job failed with `DISK_FULL`.

| Trigger | Cause | Fix |
|---|---|---|
| The leader is killed once most of a large job's results are stored | The next scheduler computes them again under new names, and the earlier ones stay until the archival | A job's first `DISK_FULL` deletes its stored results and runs it again after 5 s |
| The leader is killed while jobs wait for space | The next one reserved a resumed job's results only after it had read the plan, and admitted the waiting jobs meanwhile | Admissions wait for those plans, for at most 2 s |
| Another tenant runs `keys generate` | Keys reserved nothing | Each key must fit beside the jobs of its shard, and reserves its size until the stores have reported it |

Deleting the earlier results at the takeover would save one run. It is unsafe, because the scheduler can outlast a shard's leader and give its results to the next one. After a failure, no scheduler has the job.
Adopting them is unsafe too, since a worker verifies a result only after it has written it.

The first version of the keys' check counted stored inputs twice, as that of jobs does, and did not end interrupted uploads. A tester of this fix showed that one upload which had stopped at 90% then blocked
every tenant's rotation beside 90 MB of free space. A key now waits only for bytes that are not written yet. `AKeyWaitsNeitherForStoredPartsNorLongForAnInterruptedUpload` tests both.

With the tenants on two shards, that tester's keys still waited, beside 79 to 95 MB of free space. A shard's claim includes its stored inputs, and a key also had to fit its shard's share.
A key now ignores shares and claims, so it also needs no other shard's response. Claiming only unwritten bytes was rejected without a trial: jobs use the same claims, and the stores' report may precede the inputs.
A second number in the claim would serve both, but changes the protocol. Two tests of `ShardedKeySpaceTest` fail without the fix.

The same tester killed the scheduler's leader a second time, and a job of another shard failed. Each change of the scheduler now allows another run (`AJobRunsAgainAfterEachSchedulerWhoseResultsTakeItsSpace`).

**Cost.** On stores that stay full, an accepted job fails after a second attempt. On nearly full ones, a key upload gets `OVERLOADED` until its shard's accepted jobs have finished.
A key can take the space of another shard's accepted job, which then fails with `DISK_FULL`, as in 0.5.0. This stays open (`ShardedKeySpaceTest.KnownIssueAKeyTakesTheSpaceOfAnotherShardsJob`), because a rotation may follow a compromise, and a job can be submitted again.
A gateway of 0.5.0 reserves nothing for keys. Circuits, plans and studies still reserve nothing.

**Tests.** `StoreSpaceTest.TheResultsOfAnEarlierTermDoNotFailTheirJob`, `.ANewLeaderAdmitsNoJobForTheSpaceOfOneWhosePlanItHasNotRead` and `.KeysAndJobsDoNotTakeEachOthersSpace`.
