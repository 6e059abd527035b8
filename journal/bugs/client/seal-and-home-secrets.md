# Misleading errors for a tenant with secrets both in SEAL and in its home

**Found by** an independent test of the clients, as leads.

**How it showed.** After `keys generate --leave-seal`, a client with `seal_secret` said that the new generation "was not
imported from SEAL", even if its mapping named only the old one. So no client could both run jobs and read old results.
Without `seal_secret`, an old result gave "is a ward" once the tenant had a `public_key` circuit. So did any key holder that
lacked one generation's file.

**Cause.** Any `seal_secret` replaced the keyring for all generations. The keyring took `ward.json` for the mark of a ward,
but a key holder has that file too.

**Fix.** A generation that the mapping omits uses the keyring. A home with `secrets/` is no ward. The errors say where the
secret is.

**Rejected.** A single `seal_secret` does not fall back to the keyring: a program that forgot the import would believe that
its secret is in SEAL.

**Cost.** None.

**Tests.** `test_generations_in_seal_and_in_the_home_are_used_side_by_side` and
`test_key_holder_without_a_secret_is_not_called_a_ward` in `python/tests/test_seal.py`.
