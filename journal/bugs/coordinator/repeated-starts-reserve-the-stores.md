# Each repeated start of an upload reserves its job again, and stops other tenants

**Found by** a tester of [the fix of F61 to F63](admissions-shared-or-abandoned.md), which caused it (promises G7 and G8).

**How it showed.** `submit` of a batch of 16.8 MB was interrupted and repeated 8 times on a slow link, with 120 MB left in the stores. With no client running, another tenant's job of one record
got `OVERLOADED` for 299 s. On 0.5.0 it took 0.1 s. Four attempts also used up an input quota of 4.2 batches.

**Cause.** `RenewAdmission` adds the job's size for each start within 10 s of the last progress. It checked only the input quota, and nothing subtracted the size when a client left.

**Fix.** A start that increases the charge must pass the space check of a new admission, in which a tenant's charges count twice and so leave room for the others.
An idle admission is charged for at most its uploaded bytes and one job. A part is not checked for space: a refusal would discard a large upload for one repeated part.

**Cost.** If the stores lack room for both, a repeated upload waits for the idle timeout and sends its parts again, as it does near the input quota. Two concurrent clients that were both idle keep room for one upload.

**Tests.** `StoreSpaceTest.RepeatedStartsOfAnUploadLeaveRoomForOtherTenants` and `AdmissionTest.AnIdleAdmissionReservesItsJobOnce` failed without the fix.

## The idle timeout exceeded a client's retries

The same tester read that the idle timeout doubles up to 320 s, while a client retries `OVERLOADED` for 300 s. It now ends at 160 s. The cost is that concurrent clients near the quota can replace
each other's uploads if a part takes longer than that. `AdmissionTest.TheIdleTimeoutStaysBelowTheRetryTimeoutOfAClient` failed without the fix.
