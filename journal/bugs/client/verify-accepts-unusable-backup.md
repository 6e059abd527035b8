# F25: `keys verify` vouched for secrets that could not be used

## A file with another generation's secret

**Found by** a tester of the clients.

**How it showed.** After a mistaken copy over a secret's file, `keys verify` and `keys backup` succeeded. Against an intact backup, `keys verify` advised moving the good copy away.

**Cause.** Decryption compared the secret's identifier with the file's name, and the inventory did not.

**Fix.** `ReadSecretFile`, which all of them use, reports a secret that its name excludes as corrupt, so `keys restore` replaces it. That covers a generation's secret under any other name of the keyring. One target's
secret under another target's name has nothing to compare with; the message for that conflict now names both files, and advises keeping both.

**Test.** `test_a_file_with_another_secret_is_corrupt`. Both cases fail with 0.5.0.

## A backup under an earlier passphrase

**Found by** a second tester of the clients.

**How it showed.** After a change of passphrase, `keys verify` confirmed the earlier backup with only the new one. After the loss of the host, that passphrase could not restore it.

**Cause.** The home [remembers earlier keys](backup-under-earlier-passphrase.md), and the verification used them.

**Fix.** The verification also opens the backup's passphrase check without any remembered key. A restore and a backup still use those keys.

**Test.** `AHomeThatIsRestoredFromASharedBackupOpensItsEarlierBackups` expected the verification to succeed, and now expects the refusal. It and one other test show the remembered keys with `keys restore` instead.

**Cost.** One more derivation with scrypt per verification.
