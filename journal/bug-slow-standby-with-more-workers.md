# A slow standby that reaches more workers repeatedly stops all jobs

**Found by** an independent test of the handovers. **It is open,** and no fix has been tried.

**How it shows.** With a standby at 200 kbit/s and a leader that was cut from two of three workers, the leader resigned five times in 220 s,
and jobs stopped for 7 to 36 s each time. A slow standby that has just restarted also takes over once for an oversized job.

**Cause,** from reading. Only the rule for large workers considers the link, and a takeover that fails before its term sets no hold-down.
A link counts as fast until it has four samples.

**Test.** `SlowLinkTest.KnownIssueAStandbyThatCannotStartATermRequestsTheLeadOnce` and `.KnownIssueARestartedSlowStandbyIgnoresOversizedJobs`.
