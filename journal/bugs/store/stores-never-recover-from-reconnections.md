# F40: two stores never served again after a short pause

**Found by** a tester with hundreds of workers, after a run on separate machines had left two stores unreachable for four minutes.

**Symptom.** With 800 workers, two stores that were paused for 12 s used all their CPU from then on, reported `serving`, and answered nobody. Jobs failed.

**Cause.** Every worker, even an idle one, listed the same two replicas once a second. A call that timed out closed its connection, and the next attempt followed after 50 ms. The store accepted the oldest first,
one per iteration, and computed 3 ms of handshake on its loop for clients that had left. Once the queue was 5 s long, every accepted connection was dead.

**Fix.** Handshakes run off the loop, newest first, and not for closed sockets. Channels back off, and idle workers probe rarely and on random replicas. [The decision](../../decisions/bounded-handshakes.md) has the options, numbers and costs.

**Tests.** These failed on 0.5.0: `TlsTransportTest.StartsNoHandshakeForAClientThatHasLeft`, for both protocols, `ChannelTest.ConnectsLessOftenWhileCallsTimeOutAndAtOnceAfterAResponse`, and the bound on idle requests in
`test_many_workers.py`, with 439 a second instead of 73. `HandshakePoolTest` and `StoreMonitorTest` cover new interfaces. The tester's script passes with 1,000 workers.
