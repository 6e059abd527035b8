# A call can outlast its retry timeout, or fail before it (K55)

**Found by** a review of the journal, as the remainder of [an earlier fix](outage-ignores-retry-timeout.md).

**How it shows.** With the stores down, a call took up to 46 s under a retry timeout of 30 s, and 11 s under one of 1 s. Conversely, `UNAVAILABLE` responses less than 30 s apart fail a call, although the service was only overloaded in between.

**Cause.** The timeout counts from a request's first failure and ends no attempt, and a gateway waits 10 s for its stores. `OVERLOADED` restarts it only after a whole timeout without `UNAVAILABLE`.

**Fix.** The client already pings a connection whose calls get no response, and a gateway fails a ping about a second after it has lost its stores or its coordinator.

- A failed first attempt counts from the first of those pings, not from its end. One more attempt always follows, because another gateway may work.
- A retry is cancelled at the end of the timeout, if the pings still fail and no call on its connection has succeeded since they began to.
- A series of two or more `OVERLOADED` responses does not count toward an outage. A first version still counted the backoff after the last, which grows to 5 s.

With all stores killed and the default of 30 s, `submit` failed after 31.7 s instead of 40.2; one run each.

**Rejected.** Cancelling a first attempt on failed pings. They also fail for a store group that the call does not need, and after 0.7 s of a slow disk, so a long compilation or a short timeout would fail calls that succeed today.
For the same reason a retry is left alone once it has lasted 10 s, the longest that a gateway waits for its stores.

**Tests.** `ARetryThatWaitsForTheStoresEndsWithTheTimeout`, `TheFirstAttemptsWaitForTheStoresCountsTowardTheTimeout` and `ShortOverloadsDoNotCountTowardAnOutage` of `JobServiceTest`.

**Cost.** A call now fails in an outage of 30 to 40 s, which it used to survive by accident. If an outage of one of several store groups fills a quota, calls can wait for the timeout of an overload instead.

**Open.** A first attempt still takes the gateway's 10 s, so a shorter retry timeout is exceeded. `test_call_ends_with_its_retry_timeout_while_the_stores_are_down` expects that. A retried key upload is not cancelled either.
