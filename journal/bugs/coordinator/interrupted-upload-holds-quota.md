# An interrupted upload of several parts held its quota for 5 minutes (the rest of F63)

**Found by** a tester of [F63's fix](admissions-shared-or-abandoned.md) (promise G7). 0.5.0 has it too. No accepted job was lost.

**How it showed.** After Ctrl-C while the parts were on their way to the gateway, the next job of a tenant with a job quota of 1 got `OVERLOADED` for the whole 40 s of the check.

**Cause.** The start of the upload succeeded, and no handler ran for the parts. No call therefore failed. The coordinator could not tell this from a slow client.

**Fix.** Gateways report activity instead of its end. While one receives or delays a part, or refuses a submission before reading it, it sends `report_pending_part` for the tenant about once a second.
An admission without a call or such a report for 25 s ends if another job of the tenant needs its quota, or any job needs its space in the stores. That doubles the job's idle timeout, so a client that was only paused finishes later.

| Other option | Objection |
|---|---|
| End any idle admission whose quota another job needs | A tenant's waiting jobs would end its slow upload between two parts, each time |
| Send the job's identifier in the call's metadata, and report a call whose payload never arrived | It needs new clients, and misses a client that is killed while it encrypts the next part |
| Report the end of the client's connection | A Python process keeps its connections after a timeout, and a gateway closes an idle one while a slow part uses another |

**Cost.** A part that takes less than a second adds a timer and no message. A report names no job, so one slow upload keeps the tenant's interrupted ones for up to the 5 minutes.
A gateway of 0.5.0 sends no reports. During a rolling upgrade, a part that takes over 25 s beside a waiting job can therefore make its client upload the batch again.

**Tests.** `AdmissionTest.AnInterruptedUploadYieldsItsQuota`, `.AnUploadKeepsItsQuotaWhileAGatewayReceivesAPart` and `StoreSpaceTest.AnInterruptedUploadYieldsItsSpaceToAnotherTenant` failed without the fix.
`test_upload_keeps_the_job_quota_while_it_is_slow_but_not_once_it_is_killed` has real processes.
