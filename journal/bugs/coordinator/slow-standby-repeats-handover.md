# A standby that was too slow to start a term repeated its handover

**Found by** an independent test of the servers (promise G7). It was a regression of f179185, which let
[a slow standby take over for a large worker](waiting-job-alternates-leaders.md).

**How it showed.** The standby had 200 kbit/s, the leader was cut off from one of two equal workers, and a tenant submitted a job that
fit no worker every 5 s. The leader resigned every 35 to 55 s, and no tenant's job ran for 6 to 25 s each time. In one run, none
succeeded during the last 100 s.

**Cause.** The hold-down against repeated attempts was set at the end of a term, and this standby won the epoch but never started one.
After two quick handovers, the healthy coordinator also deferred its takeovers, which probably explains the long outage.

**Fix.** A standby whose link to the stores is much slower than the leader's again makes no attempt for a large worker. The smaller
probes and the open commit attempts of f179185 remain. The tester's script now shows no handover in 150 s, and 117 to 174 jobs per 10 s.

**Rejected** without a prototype: setting the hold-down at the request. One tenant could still stop all others every 10 minutes.

**Cost.** The earlier bug is open again: large jobs are refused while only a slow standby reaches the large workers.

**Test.** `SlowLinkTest.OversizedJobsCauseNoHandoverToASlowStandbyThatCannotStartATerm` has 10 more epochs without the fix.
