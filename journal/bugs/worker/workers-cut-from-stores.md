# Jobs alternated between workers that were cut off from the stores

**Found by** an independent test of the core.

**How it showed.** With three of four workers cut off from the stores, a small job was open after 90 s, while the healthy
worker was idle.

**Cause.** At most an eighth of the pool counts as stalled, and only every third retry avoided a worker, and only the
last one on which it had failed.

**Fix.** From its second transient error on, a part goes to the worker on which it has failed least often. Among those it
prefers one whose latest task succeeded.

An independent test of this fix cut the same workers off from their peers too. The job then blamed the healthy producer
for the values that they could not read, and never returned to it. A job now avoids a worker only while another one's
latest task has succeeded (`PartialFailureTest.AJobReturnsToAnAvoidedWorkerIfAllOthersFail`).

**Cost.** After an outage of the stores, the retried tasks can load keys on workers that the policy would not choose.

**Test.** `PartialFailureTest.ATaskReachesTheOnlyWorkerThatReachesTheStores`.
