# A key rotation held the input quota, and doubled the job quota

**Found by** an independent test of the core.

**How it showed.** After `keys generate` during an upload of 61 MB, the new upload was refused for 5 minutes under a
quota of 100 MB. While a generation drained, a tenant with a quota of 20 had 40 unfinished jobs.

**Cause.** Nothing ended the admissions of a replaced generation, and the job quota counted one generation.

**Fix.** Such an admission ends at its next request, or within 5 s. The job quota also counts the draining generation.

**Cost.** A tenant at its quota waits for old jobs before it can submit new ones.

**Tests.** `AdmissionTest.ANewGenerationFreesTheQuotaOfAnUploadUnderTheOldOne` and
`TheJobsOfADrainingGenerationCountTowardTheQuota`.
