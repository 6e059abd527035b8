# Submissions end, inherit or abandon each other's admissions (F61, F62, F63)

**Found by** testers of recorded histories and of the core (promises G1 and G7). No accepted job was lost.

A job identifier had one admission, which belonged to no call.

| ID | How it showed | Cause |
|---|---|---|
| F61 | Concurrent calls with one idempotency key failed with `UNAVAILABLE`, if storing the input took seconds | `RenewAdmission` ended an admission whose `record_offset` differed, so each retry ended the other's |
| F62 | Concurrent submissions of one batch above half of the input quota deleted each other's parts, and failed | `RenewAdmission` charged each upload to the shared admission, and ended it at the quota |
| F63 | Calls that timed out during a pause of the leader held the job quota for 5 minutes | The admission was granted after the gateway's handler was cancelled, and only `StoreValidatedPart` reported an abandoned one |
| None | A keyed `run` that was repeated after Ctrl-C got the first command's `--job-timeout` | `MarkAccepted` used the first submission's header |

F61 was found with hosts that had their own certificates. That script has passed since [the merge key left the admission's identity](../client/merging-without-consent.md).

The same mistake was in three more places, by reading. One submission's invalid part or revoked certificate ended the admission of all. The job took `skip_tag` and `target_label_tags` from the first
submission too. An abandoned upload gave `ALREADY_EXISTS` for 5 minutes to corrected records under its key, although no job existed.

**Fix, and its costs.** [An admission belongs to the calls that use it](../../decisions/admission-leases.md).

**Tests.** These failed without the fix: `SubmissionTest`, the simulated histories, and `AdmissionTest.AnotherEncryptionWaits...`, `.AJobHasTheOptionsOf...` and `.ARetryNearTheQuota...`.
The last replaces a test which required a second start to end the first upload at once, which is F62. `test_admissions.py` has the former expected failures, on real processes.
