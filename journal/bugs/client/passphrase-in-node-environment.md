# Local nodes kept the authority's passphrase in their environment

**Found by** an independent test of the operator's tools.

**How it showed.** After `cluster up --workers N` or `revoke-node` with `KEYLEASE_PASSPHRASE`, the started nodes had it
in `/proc/PID/environ`.

**Cause.** The launcher passed on its whole environment.

**Fix.** It omits `KEYLEASE_PASSPHRASE`, and `KEYLEASE_PASSPHRASE_COMMAND`, which may contain the passphrase.

**Cost.** None.

**Test.** `AuthorityCommandsTest.AStartedNodeDoesNotInheritThePassphrase`.
