# A restore that was interrupted while etcd was created could not be repeated

**Found by** an independent test of the operator's tools.

**How it showed.** The repetition failed after 180 s with "only 1 of 3 voters have a usable log". A first `cluster init` has the same code.

**Cause.** One member had written its initial membership, and a bootstrap required that no member has a log.

**Fix.** If the logs do not suffice for a restart and none has an entry of any leader, a permitted bootstrap treats them as empty. Logs that do
suffice are still resumed, because a member that has not yet seen the permission would plan that.

**Cost.** None is known.

**Test.** `RestartPlanTest.RepeatsABootstrapThatEndedBeforeItsFirstElection`, which fails without the fix.
