# More than 4,096 waiting jobs delayed a client's other calls

**Found by** an independent test of the core, as a lead.

**Symptom.** While 5,000 `get_result` calls of one `AsyncClient` waited, the read of a finished job took 6 s. With 3,500 it took 0.02 s.

**Cause.** A gateway does not read a stream that has 4,096 calls in progress, and the client kept adding calls to that stream.

**Fix.** The client starts another stream before it reaches that limit, which both ends now take from one header.

**Cost.** Calls that used to wait in the client now reach the gateway, where they count toward the tenant's quotas.

**Test.** `StreamCallLimitTest.WaitingCallsAboveTheLimitDoNotBlockAnotherCall`.
