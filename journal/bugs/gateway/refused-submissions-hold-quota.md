# PROM-7: refused and cancelled submissions held the job and input quotas

**Found by** independent tests of tenancy (refusals) and of the clients (timeouts).

**How it showed.** After four batches of a withdrawn model were refused, a tenant with a quota of 4 could run nothing for
5 minutes. Timed-out uploads did the same. With timeouts below 20 ms, 1 to 2% of jobs also ran although their call had
cancelled them, because the cancellation arrived first.

**Cause.** Only its expiry or an acceptance ended an admission.

**Fix.** The gateway ends the admission when it refuses a withdrawn model, an invalid part, or any request that has just
created it. The coordinator ends one whose generation or version is gone. `CancelJob` of a job that is not accepted ends
its admission, and refuses another with `UNAVAILABLE` for 3 s. Nobody repeats the abandoned request, while a new call
waits.

**Rejected.** Remembering the cancellation for good would make a batch unusable after one timed-out upload.

**Cost.** One more call to the coordinator for a refusal. A submission just after a cancellation of the same batch waits
up to 3 s and uploads again. A request that is delayed by more than 3 s beyond its cancellation still starts its job.

**Tests.** `CircuitVersionsTest.ARefusedSubmissionHoldsNoQuota`, and
`AdmissionTest.ACancellationBeforeTheAcceptanceFreesTheQuotaAndStopsARequestInTransit`.

## A submission that failed during a store outage

**Found by** an independent test of the servers. The client gave up with `UNAVAILABLE`, and nobody ended its admission, so it held both
quotas for 5 minutes after the recovery.

**Fix.** The gateway reports each part that it has not stored. If no request renews the admission for 10 s, it ends once a quota refuses
another job of the tenant.

**Rejected** without a prototype. Ending it at once would discard the stored parts of an upload that continues. `CancelJob` would also
cancel an accepted job.

**Cost.** Near a quota, a client that needs over 10 s to repeat a failed part may have to upload all parts again. A client that
disappears between two parts still holds its admission for 5 minutes.

**Tests.** `test_submission_that_fails_during_a_store_outage_releases_the_quota`, and `AdmissionTest.AFailedUploadLosesItsAdmission...`.
