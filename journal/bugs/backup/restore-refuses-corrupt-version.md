# `keys restore` did not replace a secret whose version field was corrupt (PROM-15)

**Found by** an independent test of the client.

**How it showed.** With one flipped bit, the restore said "has format version 257" and restored nothing.

**Cause.** The version was checked before the checksum.

**Fix.** A version counts only in a file whose checksum is right. Two cases of the kind, which the same test suspected
from reading, were fixed too: a corrupt passphrase check and a corrupt SEAL fingerprint passed `keys verify` and were
not replaced. Fingerprints of version 1 have no checksum, and can only be compared with their copy. A corrupt file in
the source no longer stops the copy of the others; it is reported afterwards.

**Cost.** None.

**Tests.** `ARestoreReplacesASecretThatIsCorruptInAnyField` and `ACorruptPassphraseCheckIsReportedAndReplaced` in
`tests/cli/secret_backup_test.cc` fail with the client of 2e55e21. `ACorruptFingerprintIsReportedAndRestored` is in
`tests/cluster/secret_lifecycle_test.cc`. `KeyringTest.RefusesEveryChangedByte` expected the version error for a flipped
bit, which was the bug. It now expects `DATA_LOSS` there, and the version error for a newer file with a right checksum.
