# Calls with a short timeout never got a plan

**Found by** an independent test of the clients (promise G7).

**How it showed.** After `keys generate` or a gateway's restart, 140 of 140 calls of a scorer with `timeout=0.5` gave
`DEADLINE_EXCEEDED`. They had taken 0.14 s before. One call without a timeout repaired it.

**Cause.** A cache's load is cancelled with its last caller. The compiler ran to its end, but its outcome was discarded, and
each call started another compilation.

**Fix.** Once the compiler starts, the gateway itself waits for the outcome, for up to 10 minutes. A compilation that is still
queued ends with its callers as before, so the compiler's permits bound the abandoned work.

**Cost.** An abandoned compilation stores its plan, which counts toward the circuit quota.

**Test.** `HandlerTest.CallsThatAreShorterThanACompilationGetItsOutcome` fails without the fix, after 19 compilations.
