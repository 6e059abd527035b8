# Submissions end, inherit or abandon each other's admissions (F61, F62, F63)

**Found by** testers of recorded histories and of the core (promises G1 and G7). No accepted job is lost.

A job identifier has one admission, which belongs to no call.

| ID | How it shows | Cause |
|---|---|---|
| F61 | Concurrent calls with one idempotency key fail with `UNAVAILABLE`, if storing the input takes seconds | `RenewAdmission` ends an admission whose `record_offset` differs, so each retry ends the other's |
| F62 | Concurrent submissions of one batch above half of the input quota delete each other's parts, and fail | `RenewAdmission` charges each upload to the shared admission, and ends it at the quota |
| F63 | Calls that time out during a pause of the leader hold the job quota for 5 minutes | The admission is granted after the gateway's handler was cancelled, and only `StoreValidatedPart` reports an abandoned one |
| None | A keyed `run` that is repeated after Ctrl-C gets the first command's `--job-timeout` | `CanShareAdmission` ignores `timeout_s`, and `MarkAccepted` uses the first header |

F61 was found with hosts that had their own certificates. That script passes since [the merge key left the admission's identity](../client/merging-without-consent.md).
Plans that merge by addition still show it if storing an input takes 2 s.

**Open.** No fix was tried. Each submission needs its own admission, which ends with its call. The first acceptance would win, with its own options.

**Tests.** The first four of `test_known_admission_issues.py` expect the failures.
