# A target added during a passphrase change stayed under the old passphrase (LOSS-11)

**Found by** an independent test of the client.

**How it showed.** Concurrent `keys add-target` and `keys protect --new-passphrase-command` both succeeded, and the new
passphrase did not open the target.

**Cause.** Of the writers of `secrets/`, only a new generation and the passphrase change took its lock.

**Fix.** `SecretDirectory` holds the lock and has the only functions that write or remove a file there. Targets, signing
keys, markers, backups and restores all go through it. A copy also locks its source where it can.

**Cost.** Key commands on one home wait for each other, and a backup gets a file `secrets.lock`.

**Test.** `AWriterWaitsForAPassphraseChange` in `tests/cli/secret_backup_test.cc` holds the writer in its passphrase
command until the change has finished or waits for the lock. It fails with the client of 2e55e21.
