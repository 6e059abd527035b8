# A circuit near its error limit stopped every key rotation

**Found by** an independent test of the clients.

**How it showed.** A batch statistic compiled and registered. Then `keys extend`, `keys generate` and `--immediate` all failed with
`INVALID_CIRCUIT`, so a compromised secret could not be replaced until the circuit was deleted.

**Cause.** It met `max_error` only with the plan for an unknown batch size. The key selection failed on the first batch class
without a plan, while the check that skips invalid circuits compiled only that default plan, and kept the circuit.

**Fix.** The selection passes over a class without a plan if the default plan exists, so both now refuse the same circuits. The
client runs a batch of such a class with the default plan, whose bound holds for every size.

**Cost.** One more compilation for each such class.

**Test.** `test_circuit_that_compiles_only_for_an_unknown_batch_size_gets_keys` in `test_keys.py` fails without the fix.
