# A call can outlast its retry timeout, or fail before it (K55)

**Found by** a review of the journal, as the remainder of [an earlier fix](outage-ignores-retry-timeout.md).

**How it shows.** With the stores down, a call took up to 46 s under a retry timeout of 30 s, and 11 s under one of 1 s. Conversely, `UNAVAILABLE` responses less than 30 s apart fail a call, although the service was only overloaded in between.

**Cause.** The timeout counts from a request's first failure and ends no attempt, and a gateway waits 10 s for its stores. `OVERLOADED` restarts it only after a whole timeout without `UNAVAILABLE`.

**Open.** No further fix was tried.

**Test.** `test_call_ends_with_its_retry_timeout_while_the_stores_are_down` expects the first failure.
