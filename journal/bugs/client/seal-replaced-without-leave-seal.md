# A second host replaced a SEAL generation without `--leave-seal`

**Found by** an independent test of the clients.

**How it showed.** For a SEAL generation without evaluation keys, `keys generate` on a host without `seal/` succeeded.
The secret was then a file, and the SEAL client got `MISSING_KEY`.

**Cause.** SEAL was recognized only by a local fingerprint or by a key's encoding.

**Fix.** A host that lacks the secret of a generation without keys asks the service whether it has that generation's
fingerprint. A generation of an earlier release gets one there at its next `import_seal_keys(extend=True)`.

**Cost.** That host lists the tenant's fingerprints.

**Test.** `test_second_host_recognizes_a_generation_in_seal_that_has_no_keys` in `python/tests/test_seal.py` fails with
the package of 2e55e21.
