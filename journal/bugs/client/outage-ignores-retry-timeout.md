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

The last row has other causes, and no `OVERLOADED`; see [below](#without-stores).

**Cost.** A call that gets `UNAVAILABLE` repeatedly, less than 30 s apart, fails after 30 s even if the service was only overloaded in between.

**Tests.** Without the gateway's change, `RequestLimitsTest.CallsAboveTheMemoryQuotaReportTheOutageThatFilledIt` gets `UNAVAILABLE` for 127 of 600 calls.
Without the client's, `JobServiceTest.BriefOverloadsDoNotRestartTheTimeoutOfAnOutage` ends after 20 s instead of 2.

## Without stores

Each slow call failed in `GetPlan`, with the stores' own error. A `submit` asks for its plan by name, and again by version if that took more than a second.

1. A gateway that had not compiled the plan waited 10 s for the stores in each attempt, although it knew of the outage. Failed submissions mark every gateway
   as failed, so the client kept returning to it. That made the first request slow, which triggered the second.
2. The client caches digests by request, so the second request did not name the plan that the client held. Even the gateway that had compiled it then had to read it
   from the stores. That took 10 s until the first failure, 30 s of retries, and the rest of the last attempt.

| Change | Calls above 50 s, of 600 | Longest call |
|---|---|---|
| None | 45 | 70 s |
| A compilation that must store its plan fails at once while the gateway reaches no store group | 56, 60, 75 | Above 70 s |
| The request by version names the digest of the plan that it refreshes | 29, 30 | 70 s or more |
| Both, chosen | 0, 0, 0 | 41, 44, 46 s |

Each figure is one run on a busy machine. I expected the first change to suffice. Alone it is slightly worse, probably because the gateway that fails at once has the
fewest outstanding calls, and so attracts the retries.

**Wrong guesses.** Inputs that wait in the gateway's queue: that wait ends after 5 s. The separate timer of each request: it lets the delays add up, but did not cause them.

**Not built.** One timer for a whole call would fail a long call that meets two separate failovers. Failing every read at once would refuse results that one
remaining replica can still serve.

**Limit.** The timeout counts from a request's first failure. A gateway needs 5 s to detect the outage, so an attempt that began before then still waits 10 s. `timeout=` limits a whole call.

**Tests.** Without the gateway's change, the call in `HandlerTest.RequestsForAPlanDoNotWaitForStoresThatAreKnownToBeDown` takes 10 s of simulated time.
Without the client's, `PlanCacheTest.RefreshingAnUnchangedPlanNeedsNoStore` fails after 42 s.
