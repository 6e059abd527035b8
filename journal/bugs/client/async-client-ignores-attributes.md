# Assigning `AsyncClient.seal_secret` had no effect

**Found by** an independent test of the clients.

**How it showed.** After `client.seal_secret = new_secret`, `import_seal_keys` raised `KEY_MISMATCH` for the old secret.

**Cause.** The assignment created an attribute of the wrapper, which the wrapped `Client` never read. The same held for `progress`,
and for `AsyncJob.job_id`.

**Fix.** All three are properties that forward to the wrapped object. No method of either client reads `home`.

**Cost.** None.

**Test.** `test_async_client_uses_its_assigned_attributes` in `test_seal.py` and `test_job_uses_its_assigned_identifier` in
`test_async_client.py` fail without the fix.
