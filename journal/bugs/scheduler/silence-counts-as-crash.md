# Four paused workers failed a job beside a healthy one

**Found by** a tester of the core, after two benchmark runs with paused nodes had failed jobs. It is not in the list of known bugs. The rule is older than 0.5.0.

**How it showed.** Whichever of five workers computed a forest's job was paused, four times in a row. The job failed with `ATTEMPTS_EXHAUSTED`, although no worker had crashed and the fifth was idle.

**Cause.** Any worker that was lost while it computed a part counted as a crash, which its return took back. The fourth count failed the job before anyone could return.
[An earlier fix](../worker/paused-workers-fail-jobs.md) had excluded only the workers that were silent before they got the task. A part that ran on several workers at once, through hedges, also counted one fault of them all several times.

**Fix.** Only the end of a process counts toward the four: a connection that closes without a silence before it, or a silent worker that returns with another incarnation. Attempts that ran at the same time count once.

**Rejected.** Ignoring silence altogether. A part that hangs its worker looks like a pause, and would hang the whole pool in turn. So a silent loss still makes the part a suspect, and its delay of 0.8 s doubles from the fourth loss that no return has taken back.
Within the default job timeout, such a part reaches 15 workers instead of 4.

**Cost.** That weaker bound. Nothing on the path of a job without faults.

**Tests.** `SilentWorkerTest` and `RecoveryTest.CrashesOfConcurrentAttemptsCountOnce`. All three cases failed without the fix.

**Open.** A second tester let a firewall reset the connections of four computing workers in turn, and the job failed in both runs. A reset looks like the end of a process. Counting only restarts would end that too,
but a part that crashes workers which nobody restarts would then reach 15 of them. That was not built. `RecoveryTest.KnownIssueResetConnectionsCountAsCrashes` shows it.
