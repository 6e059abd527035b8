# One job that fit no worker left the lead on a slow link

**Found by** an independent test of the servers (promise G7). It was a regression of f179185.

**How it showed.** The standby had 500 kbit/s, and the leader was cut off from one of two equal workers. After one oversized job with
a timeout of 3 s, the standby led until the cut was repaired. Other jobs fell from about 160 to about 25 per 10 s.

**Cause.** The job had gone before the slow term started, so that term never published the lack of a large worker. The predecessor
concluded that its successor had one, and did not take the lead back for its link.

**Fix.** That rule is removed, and [the slow standby makes no attempt](slow-standby-repeats-handover.md). The tester's script now
shows no handover, and 115 to 172 jobs per 10 s.

**Cost.** [A slow standby does not take over for the only large worker](waiting-job-alternates-leaders.md).

**Test.** `SlowLinkTest.OneOversizedJobDoesNotMoveTheLeadToASlowStandby` fails without the fix.
