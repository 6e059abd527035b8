# A call failed at its fifth key rotation

**Found by** following a lead of an independent test of the clients.

**How it showed.** `AsyncClient.run` raised `STALE_GENERATION` if the keys were rotated five times before its job was accepted. Under
overload, each attempt can wait for 300 s. The other clients and the scorer share that code.

**Cause.** `Submission` allowed four repetitions per request, although each had reached a newer generation.

**Fix.** The limit counts only the attempts under one generation, so an error that no rotation explains still ends the call.

**Cost.** A call without a timeout lasts for as long as every attempt meets another rotation.

**Test.** `test_run_follows_a_rotation_during_each_of_many_attempts` in `test_async_client.py` fails without the fix. It rotates from the
progress callback, in place of an overload.
