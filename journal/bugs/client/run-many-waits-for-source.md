# `AsyncClient.run_many` ignored its timeout while its source waited

**Found by** an independent test of the Python client, from reading, and then reproduced.

**How it showed.** With an asynchronous source that produced nothing, `run_many(..., timeout=2)` never returned.

**Cause.** The timeout covered each step, but not the wait for the next batch.

**Fix.** That wait has the call's deadline, and ends with `DeadlineExceededError` after the results that are ready. A source's own `TimeoutError` passes
unchanged. A synchronous source that blocks cannot be interrupted, in either client.

**Test.** `test_timeout_of_run_many_ends_the_wait_for_its_source` in `test_async_client.py` fails without the fix.
