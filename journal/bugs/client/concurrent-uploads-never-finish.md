# F43: concurrent large uploads closed each other's connections without end

**Found by** a tester of the limits.

**Symptom.** 64 threads each submitted 61 MB over 1 Gbit/s. After 120 s and 14 GB, one job was accepted, and the calls ended with `UNAVAILABLE` on a healthy cluster.

**Cause.** A connection's calls interleave, so all were partly received together. Above 1 GiB the gateway closed the connection with the most bytes, which was the one nearest to completion, and the client repeated everything.

**Fix.** A request of 1 MiB or more waits in the client, in order, while about 96 MiB of earlier ones have no TCP acknowledgment. Counting until the response instead would have limited running jobs, since a submission may wait for its result.
Waiting uploads fail together with one that reaches the timeout of an outage. A connection that has been stalled for 10 s does not count; my first version let it block all uploads.

Many hospitals together, or clients of 0.5.0, can still reach the gateway's limit. It now spares the oldest uploads, up to half of the limit and a quarter for one tenant, and closes a tenant's newest upload first.
Not reading further calls was no option, because the gateway learns a message's size only once it is complete.

**Tests.** `ConnectionLimitsTest.UploadsWaitWhileEarlierOnesAreUnsent` and `ConnectionLimiterTest.TheOldestUploadContinuesAtTheLimitOfBufferedBytes` failed on 0.5.0. The tester's script passes: 64 jobs in 35 s, and no closed connection.

**Cost.** A few system calls per large request. A link with more than 48 MiB in flight is not filled by one client. Two tenants that stall old uploads can hold the spared half until their transfer timeout.
