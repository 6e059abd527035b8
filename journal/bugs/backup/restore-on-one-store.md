# A repeated restore, and a metadata recovery, confirmed results that one store had

**Found by** an independent test of the operator's tools.

**How it showed.** Two stores of a group were full. `cluster restore` failed with `DISK_FULL`, but its repetition succeeded.
Likewise, `recover-metadata` made a job succeed whose result two stores had refused. One lost disk then lost those results.

**Cause.** A full store records the names that its peers have, without their content. The
[repeated restore](restore-of-full-group.md) counted two names as two copies, and so did a resumed upload of inputs. The
reconciliation adopted any result that a listing showed, for which one store suffices.

**Fix.** All three use `StatReplicated`, which counts only stores that have the content. The reconciliation runs a job again
unless each part has such a result.

**Rejected.** Requiring two copies for every `Stat` or adoption. An acknowledged object may have only one reachable copy,
so the reconciliation still adopts that one if the job's inputs are deleted, which proves an outcome.

**Cost.** One more field in a scan. A reconciliation makes one more read per adopted job, and at most one per result.

**Tests.** `test_repeated_restore_fails_until_two_stores_have_space_for_the_results`,
`RecoveryTest.ARestoreRunsAJobAgainWhoseResultWasRefused` and `.ARestorePrefersAReplicatedResultAndDeletesBoth`, which fail
without the fix, and `MissingContentTest.ANameWithoutContentIsNoReplicatedCopy`.
`HandlerTest.AResumedUploadGetsNoTokenForAPartThatTwoStoresRefused` fails if the gateway uses `Stat`.
