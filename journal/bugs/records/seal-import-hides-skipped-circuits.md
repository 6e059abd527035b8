# A SEAL import did not report skipped circuits

**Found by** reading the client's code.

**How it showed.** A registered circuit did not compile under the SEAL parameters and got no keys, but `import_seal_keys` returned
an empty `skipped_circuit_errors`.

**Cause.** `SelectSealKeys` kept only the slices of the key selection.

**Fix.** It keeps the errors too, and `ImportSealGeneration` reports them. This needs no further call.

**Test.** `test_import_reports_a_circuit_that_does_not_compile` in `test_seal.py` fails without the fix.
