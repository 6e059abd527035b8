# After a restore of the cluster, a second host could import a retired SEAL secret

**Found by** an independent test of the secrets' fixes.

**How it showed.** A SEAL secret was imported after the cluster's backup, and then retired. After the restore, a host that
lacked its fingerprint imported it as a new generation.

**Cause.** The cluster kept [fingerprints](../coordinator/retired-key-returns.md) only in the stores, so a restore dropped the later
ones.

**Fix.** A commit carries the fingerprint to the coordinator, which writes it to a file beside its generation log before
the generation becomes current. The log itself is rewritten by each commit, and a fingerprint has up to 1 MiB. The restore
reads these files from every coordinator for each tenant that needs new keys, and writes them to the stores. A repeated
restore accepts them there.

**Limits.** A coordinator keeps a tenant's newest 32, also after its deletion; they encrypt only public values. One that
cannot write the file logs `fingerprint_archive_failed` and commits, because a full disk must not stop a rotation. Such a
fingerprint, and those of a coordinator whose disk is lost too, are known only to the hosts that have them.

**Cost.** Up to 1 MiB more in a SEAL commit, and 32 MiB per SEAL tenant on a coordinator's disk. The operator's call
`ListArchivedFingerprints`, once per coordinator and tenant that needs new keys.

**Tests.** `test_second_host_refuses_a_retired_secret_after_a_restore` in `python/tests/test_seal.py`, which was an expected
failure, and `tests/coordinator/fingerprint_archive_test.cc`.
