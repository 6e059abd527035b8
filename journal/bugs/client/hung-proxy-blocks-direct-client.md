# Clients behind a hung proxy kept a direct client of their process from connecting

**Found by** a tester of the fixes. It was a regression from the [bound on connection attempts](../../decisions/bounded-handshakes.md) for F42.

**How it showed.** With 100 clients behind a hung proxy, 3 of 5 direct clients got `UNAVAILABLE`. 0.5.0 served them in 0.3 s.

**Cause.** The process counted its 16 attempts by the gateway's address alone.

**Fix.** It counts them by address and proxy.

**Test.** `AttemptsThroughAHungProxyDoNotBlockADirectClient` failed without the fix.
