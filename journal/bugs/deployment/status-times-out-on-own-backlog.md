# `cluster status` reported serving nodes as down in a large cluster

**Symptom.** With 1,045 healthy nodes on separate machines, `cluster status` took 14 s (9.5 s of user CPU) and reported 176 to 836 nodes as down with "the handshake did not finish within 5 s". `cluster init` never succeeded.

**Cause.** All TLS handshakes started at once on one loop. The call's timeout grew by 10 ms per node, but `net::Connect` has its own limit of 5 s, which included the loop's backlog.

**Wrong guess.** No TLS context is built per connection. A handshake costs the command 8 ms on a loaded machine, 69% of it in libcrypto (OpenSSL 3.0.19). That cost remains, so 4,000 nodes need an estimated 35 s per poll; several loops would divide it.

**Fix.** `CallNodes` (src/deployment/node_calls.h) runs all status and version calls. It keeps 64 calls active, and a timeout begins when its call starts. A call without a response stops counting after 16 sleeps of 4 ms. Each sleep lasts at least one iteration of the loop, so only a loop without backlog exceeds the limit.

Rejected without measurement: a longer timeout reaches the server's limit of 10 s, and a plain limit of 64 would need 5 s per 64 unreachable nodes.

**Check.** Four commands shared one busy core, against 310 local nodes. Before the fix each found 0 serving nodes (20 s), and afterward 310 (25 s). Without that restriction both took 2.6 to 3.0 s. `NodeCallsTest.BusyLoopStartsNoFurtherCalls` fails without the limit.
