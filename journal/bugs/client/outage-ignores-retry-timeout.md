# O3: during an outage, concurrent calls ignored the retry timeout

**Found by** an operator's stress test.

**How it showed.** Without a coordinator, one call failed after 36 s. Of 600 concurrent calls, 597 still waited after 120 s, although the timeout is 30 s. An
explicit `timeout=` held.

**Cause.** Each `GetPlan` holds 8 MiB of its tenant's quota while it waits 3 s for a coordinator. Above 128 calls the others got `OVERLOADED`, and the client took
that for proof that the service was back, and restarted the 30 s.

## Options

| Option | Verdict |
|---|---|
| Refuse a call before the charge if the coordinator is detached | Calls would no longer wait through a failover. It also covers only one quota and one kind of outage |
| The gateway answers `UNAVAILABLE` instead of any `OVERLOADED` during an outage | Chosen, in the two places where a tenant's calls end |
| The same with the test that `Ping` uses | That fails after one late heartbeat or 0.7 s of waiting for a store, as in a real overload, whose clients would then give up after 30 s instead of 300 |
| The client never restarts the timer | Two failovers, minutes apart within one overload, would fail a call at once |
| `OVERLOADED` restarts it only after a whole timeout without `UNAVAILABLE` | Chosen too. It covers the outages that a gateway does not see as such, such as that of one of several store groups |

## Result

600 concurrent `submit` calls, started over 20 s, in single runs on a busy machine:

| Stopped role | Longest call | Calls above 50 s |
|---|---|---|
| Coordinators | 36 s | 0 |
| Metadata nodes | 41 s | 0 |
| Stores | 70 s, as before the fix | 38 and 83; before, 57 |

The last row has another cause, and no `OVERLOADED`. I first suspected inputs that wait in the gateway's queue, but that wait ends after 5 s. The slow calls
failed while fetching a plan. By reading, each attempt on a gateway that has not cached it takes 10 s, and a `submit` makes several requests, each with a timer of its own.
That is not fixed; `timeout=` limits a whole call.

**Cost.** A call that gets `UNAVAILABLE` repeatedly, less than 30 s apart, fails after 30 s even if the service was only overloaded in between.

**Tests.** Without the gateway's change, `RequestLimitsTest.CallsAboveTheMemoryQuotaReportTheOutageThatFilledIt` gets `UNAVAILABLE` for 127 of 600 calls.
Without the client's, `JobServiceTest.BriefOverloadsDoNotRestartTheTimeoutOfAnOutage` ends after 20 s instead of 2.
