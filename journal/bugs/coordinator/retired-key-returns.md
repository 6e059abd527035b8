# A second host could make a stolen signing key or a retired SEAL secret current again

**Found by** an independent test of the client, from reading. Both cases were then reproduced.

**How it showed.** After the signing key had been replaced, `keys generate --immediate` on a host that had kept the
stolen one signed the new public keys with it. A host without a retired SEAL secret's fingerprint imported that secret
as a new generation.

**Cause.** `--immediate` accepted any local signing key, and fingerprints were only in the importing home.

**Fix.** A signing key replaces the pinned one only if it was created for that. Its creation retires the earlier keys,
the commit adds them to the tenant's record, and the gateway refuses public keys that they sign. `CommitKeys` carries a
SEAL generation's fingerprint, the stores keep it beyond the generation, and an import tests its secret against all of
them. Requiring every earlier fingerprint on the importing host was rejected, because a lost `seal/` would end imports
for good.

**Cost.** The call `ListSealFingerprints`, and up to 1 MiB per SEAL generation, within the key quota, which each import
downloads. Secrets that were retired before this release are recognized only on hosts that have their fingerprint.

**Tests.** `ASecondHostCannotReinstateAReplacedSigningKey` in `tests/cli/key_restriction_test.cc` and
`test_second_host_cannot_import_a_retired_secret` in `python/tests/test_seal.py` fail with 2e55e21.
`TheServiceRefusesARetiredSigningKey` in `tests/cluster/secret_lifecycle_test.cc` covers the gateway.
