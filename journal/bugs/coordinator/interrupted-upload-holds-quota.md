# An interrupted upload of several parts holds its quota for 5 minutes (the rest of F63)

**Open.** **Found by** a tester of [F63's fix](admissions-shared-or-abandoned.md) (promise G7). 0.5.0 has it too. No accepted job is lost.

**How it showed.** After Ctrl-C while the parts were on their way to the gateway, the next job of a tenant with a job quota of 1 got `OVERLOADED` for the whole 40 s of the check.

**Cause.** The start of the upload succeeded, and no handler ran for the parts. No call therefore failed, and `conditional_expiry` stays infinite. The coordinator cannot tell this from a slow client.

**Options.** Neither was built.

| Option | Objection |
|---|---|
| End any idle admission whose quota another job needs | A tenant's waiting jobs would end its slow upload between two parts, each time. `AFailedUploadLosesItsAdmissionOnlyIf...` forbids that |
| Let the gateway report a call whose payload never arrived | This is the fix. The job's identifier is in that payload, so clients must also send it in the call's metadata |

**Test.** `AdmissionTest.KnownIssueAnInterruptedUploadHoldsItsQuota` is an expected failure.
