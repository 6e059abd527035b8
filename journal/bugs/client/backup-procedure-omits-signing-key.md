# The manual's key backups omitted the wards' signing key

**Found by** an independent test of the clients.

**How it showed.** A home was restored from a backup that followed `keys generate` but preceded the first `keys create-ward`. It could not verify
the ward's labels, or rotate its keys without `--immediate`.

**Cause.** `keys create-ward` and `keys extend` create the signing key at the first need, and the manual did not ask for a backup after them.

**Fix.** The manual and the output of `keys create-ward` now do. `keys verify` on the original home already reported the missing file.

| Rejected option | Reason |
|---|---|
| Create the key in every `keys generate` | Each of several hosts would get its own, and all but one would then be unable to rotate |
| Derive it from a generation's secret | Whoever steals that secret could then sign public keys for the wards, also after `--immediate` |

**Test.** None: the procedure was wrong, and a backup cannot hold a key that is newer than itself.
