# After `circuit delete`, a repeated idempotency key gets `NOT_FOUND`

**Found by** an independent test of the core (promise G1).

**How it showed.** The job succeeds and stays readable by its identifier, but a caller that has only the key got "tenant
hospital has no circuit". The same happened after a model's withdrawal.

**Cause.** The client fetched the circuit's current plan before it looked for the key's job. It needs a plan to read the
records and to check that the key names the same request.

**Fix.** If the circuit can run no new job, `GetRequestPlan` looks for the key's job of that circuit, and returns that
job's plan, which stays stored. `Submission` then compares the records as usual, without encrypting them. The command
line, C++ and Python share both. `run_many` with keys now fetches its plan at the first batch, whose key it uses.

**Cost.** One or two more calls, only for a request with a key that would have failed. `encrypt` still needs the circuit,
and a name that has been registered again with another version still gives `ALREADY_EXISTS`.

**Tests.** `python/tests/test_idempotency.py`: after a deletion, a withdrawal, and a rotation to parameters under which
the circuit does not compile.
