# With a SEAL secret, each host added different noise to one result (SEC-9)

**Found by** an independent test of the client.

**How it showed.** Two hosts that shared `seal/`, as documented, disagreed on about 990 of 1,000 values of a job.
Averaging decryptions weakens the noise.

**Cause.** The noise was keyed by `home.seed`, which each host created for itself.

**Fix.** Version 2 of the fingerprint file holds a random seed for the generation's noise and row labels, so a host that
can decrypt has it. A file beside the fingerprint was rejected, because the error for a missing one names a single file
to copy. Deriving the seed from the ciphertext was rejected, because the service now has that.

A generation with a file of version 1 keeps the noise of the host's `home.seed`. Its first use, a backup or a restore
copies that seed to `seal/home.seed`, so it travels with `seal/` and survives a change of `home.seed`. Hosts that
already have different seeds for such a generation keep them until it is rotated: nothing tells which was first, and
results that were decrypted must keep their noise.

**Cost.** A new file version, with mode 0600. Earlier releases cannot use a generation that this one imports.

**Tests.** `test_hosts_that_share_the_fingerprints_add_the_same_noise` in `python/tests/test_seal.py` fails with the
package of 2e55e21. `AFingerprintOfVersion1KeepsTheNoiseOfItsHomeSeed` in `tests/cluster/secret_lifecycle_test.cc`
covers earlier generations.

## The upgrade step was wrong

An independent test of the secrets' fixes gave two hosts of an earlier generation the same `home.seed`, as the changelog
said, and 985 of 1,000 values still differed: `seal/home.seed` had already been written, and takes precedence. The step
now names that file. The code is unchanged, because a `home.seed` that differs from it may as well mean that `seal/` came
from another host.
