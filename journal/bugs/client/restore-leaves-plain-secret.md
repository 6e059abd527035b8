# A restored home reported encrypted secrets while one was in the clear (SEC-5)

**Found by** an independent test of the client.

**How it showed.** After `generate`, `backup`, `protect`, `backup` and a restore on a new host, `keys status` reported
encryption, and `job result` decrypted without a passphrase.

**Cause.** A backup kept its plain copy of a secret that was now protected. The passphrase check was copied after the
secrets, and the status looked only at that file.

**Fix.** A copy first protects its destination, and encrypts every secret there that is plain or under another
passphrase. The status reports encryption only if every secret is encrypted.

**Cost.** `keys backup` rewrites the files of an earlier backup once.

**Tests.** `AProtectedHomeLeavesNoPlainSecretInItsBackupOrOnARestoredHost` and
`AHomeWithAPlainSecretIsNotReportedAsEncrypted` in `tests/cli/secret_backup_test.cc` fail with the client of 2e55e21.
`TheKeyFilesOfRelease2e55e21Open` restores and repairs such a backup, which that release wrote.
