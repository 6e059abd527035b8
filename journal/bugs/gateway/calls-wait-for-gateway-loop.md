# Calls that waited for a gateway's loop escaped its memory limit

**Found by** one failure of `test_connection_that_reads_no_response_is_closed` on a busy machine, and an independent review.

**How it showed.** One connection started 250,000 calls while the gateway's loop shared its core with five busy processes. The connection stayed open, and
the gateway grew to 5.4 GB instead of 1.4 GB. It also missed its heartbeats, so another tenant's call failed.

**Cause.** gRPC's threads posted each new call to the loop. `ConnectionLimiter` counted a call only once the loop had begun it, and its periodic check waited
behind all posted calls, like every heartbeat.

**Fix.** The limiter counts a call from its announcement on gRPC's thread. `CallStarter` begins at most 256 calls in an iteration of the loop. In six runs with
up to five busy processes, the peak was 1,337 to 1,540 MiB, and the other tenant's call succeeded.

**Failed attempts.**

- Taking the test for a race, and waiting for the limit's metric. The review showed the memory, and that such a test passes at 4.7 GB, so it was undone.
- Counting the calls, and checking in `BeginCall`, without `CallStarter`. The peak was right, but the gateway still lost its coordinator.

**Cost.** Four short locks per call. Another tenant's new call still waits behind a burst. In three alternating runs of
`keylease bench run --scenario secure --tenants 4 --rate 3000 --warmup 8 --duration 12`, the gateway took 4.2 to 4.5 core-ms per job at 719baef and 4.4 to 5.1 at
24f9db5. All servers took 163 to 166 and 162 to 193. The workers, whose code is the same, varied as much, so no cost was measurable.

**Tests.** `ConnectionLimiterTest`, `CallStarterTest`, and the unchanged live test.

**A second case.** An independent test of the fix opened 120,000 `SubmitJob` calls on four connections and closed them, on a busy machine. The gateway still lost its
coordinator, and another tenant's call failed after 19 s. By reading, the calls' cancellations are not paced. [`FairExecutor` and a limit on a connection's calls](../../decisions/submission-windows.md) replaced `CallStarter`, and
`test_the_end_of_many_calls_fails_no_call_of_another_tenant` passes.
