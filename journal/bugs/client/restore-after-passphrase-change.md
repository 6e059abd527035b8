# After a passphrase change, the key backup could be neither updated nor restored (PROM-3)

**Found by** an independent test of the client.

**How it showed.** `keys backup` and `keys restore` failed with "the passphrase is wrong" under both passphrases.

**Cause.** Both directories were opened with the one configured passphrase.

**Fix.** The passphrase check, which was an encrypted empty text, now holds the derived keys of the directory's earlier
passphrases. So the new passphrase opens the home's earlier backups, and the next backup encrypts them anew. For a
passphrase that the home never had, or changed with an earlier release, the commands take
`--backup-passphrase-command`. Each copied secret is encrypted for its destination.

**Cost.** Whoever has a home and its passphrase can open its earlier backups. Earlier releases ignore the new content.

**Tests.** `ABackupFollowsAPassphraseChange` and `ABackupUnderAnUnknownPassphraseIsRestoredUnderThatOfTheHome` in
`tests/cli/secret_backup_test.cc` fail with the client of 2e55e21.
