# A SEAL rotation could be neither repeated nor completed with its secret

**Found by** an independent test of the clients. An earlier one had suspected it from reading.

**How it showed.** A repeated `import_seal_keys(prepare=True)` was refused, so no call could add the keys of a circuit
that was registered after the preparation. After an interruption just before the commit, a secret that had never been
current got `KEY_MISMATCH` for good.

**Cause.** The import had no case for its own prepared generation. It took every fingerprint without a pending marker
for a used secret, and that marker was removed before the last point of interruption.

**Fix.** A repeated preparation keeps its generation and fingerprint, and adds missing keys. The marker is removed just
before the commit is sent, and returns if the service refuses the commit for missing keys. Without the marker, a secret
is still unused if this cluster has its upload or fingerprint and has not reached its generation.

**Cost.** None. One case is still refused, because it looks like a `seal/` that was kept from another cluster: a
generation without evaluation keys whose commit never reached the service.

**Tests.** `test_repeated_preparation_adds_the_keys_of_a_later_circuit` and
`test_import_resumes_after_an_interruption_of_its_commit` in `python/tests/test_seal.py` fail with the package of
2e55e21. `ASealSecretIsUnusedAfterARefusedCommit` is in `tests/cluster/secret_lifecycle_test.cc`.
