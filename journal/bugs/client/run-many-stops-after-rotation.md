# `run_many` of a replaced circuit stopped at the next key rotation

**Found by** an independent test of the clients.

**How it showed.** During `run_many`, a new version was registered and the keys were rotated. The next batch got `MISSING_KEY`, and
the advised `keys extend` did not help.

**Cause.** Like [a scorer](scorer-stops-after-rotation.md), the call keeps its first version, whose keys a rotation omits.

**Fix.** `Submission::Start` adds the missing keys as a scorer does. With the role `submit` or a secret in SEAL it cannot, for the
reasons in that entry, and the error says to repeat the call.

**Cost.** The next batch waits for the keys, which count toward the key quota.

**Test.** `test_run_many_of_a_replaced_version_survives_a_rotation` in `test_client.py` fails without the fix.

**A second rotation.** An independent test of this fix activated another generation while the keys were being added, and got
`GENERATION_CONFLICT`: the addition was tried only once. It is now tried up to four times.
`test_run_many_survives_a_rotation_while_it_adds_keys` fails without that.

**Secrets in SEAL.** `list_seal_steps` and `import_seal_keys` now cover the version of their client's running `run_many`, as that of a scorer, at
the same cost. `test_run_many_of_a_replaced_version_survives_an_import` and its asynchronous form in `test_seal.py` fail without that.

**Hosts that cannot add keys.** The call [leases its version](scorer-stops-after-rotation.md#leases), as a scorer does.
