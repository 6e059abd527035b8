# A job that was never refused waited for another job's retry hint

**Found by** CI, where `JobServiceTest.ShutdownFinishesEveryAsynchronousJobOnce` hung once.

**Reproduction.** Eight copies of the test on two busy cores: 3 of 96 runs hung. In gdb, two hung copies waited for their 40 submissions, before `Shutdown`.

**Cause.** After eight refusals, `SubmissionBackoff` pauses submissions for 100 ms, but refused them with the service's last status, including its hint.
The test's hint is an hour. If the refusals arrived before the last job had been sent, that job waited for an hour.

**Wrong guess.** Three recent changes of the retry timeout and of name lookups were suspected. None touched this code.

**Fix.** A local refusal has a hint of at most 1 s, which is the service's usual one. So ordinary overloads behave as before. None of 400 runs then hung.

**Rejected.** A hint of the pause's 100 ms would wake the held jobs ten times as often under overload.

**Tests.** `SubmissionBackoffTest.APausedSubmissionDoesNotInheritALongHint`. The shutdown test now counts distinct jobs, because a repeated submission could
also have carried its count past 40.

Congestion windows have since replaced `SubmissionBackoff` and its test. With them, too, none of 400 runs hung.
