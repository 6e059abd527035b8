# Close did not end the selection of keys

**Found by** an independent test of the clients.

**How it showed.** With one registered network, `GenerateKeys` ended 26 s after `Close`. A stop token ended it at once.

**Cause.** The interruption check of bugs/client/key-selection-ignores-timeout.md saw the deadline and the stop token. `Close`
only shuts down the gateway pool, which a compilation does not use. That fix had no test of `Close`.

**Fix.** The check also asks the pool whether it is shut down. It serves every compilation of the client: those of
generation, extension, SEAL's steps and a scorer's keys. The loops that generate keys or encrypt a job already end at
their next upload.

**Cost.** One lock per 10 million work units.

**Test.** `test_generate_keys_stops_compiling_at_close`.
