# A home could not open a shared backup under its own earlier passphrase

The rest of [PROM-3](restore-after-passphrase-change.md). In two cases the backup needs its own passphrase, because any
other way to open it would weaken the protection. The manual describes both.

**Found by** an independent test of the secrets' fixes.

**How it showed.** Two hosts ran `keys protect` with one passphrase, and shared a backup. After the first changed its
passphrase, its `keys backup` said "the passphrase is wrong". Nothing was lost, and `--backup-passphrase-command` worked.

**Cause.** A home remembers derived keys, each for one salt, and a backup took the salt of its last writer.

**Fix.** A backup that is under the home's passphrase keeps its salt, and `keys backup` and `keys restore` add its key to
those that the home remembers. A read-only home cannot, and gives the backup its own salt as before.

**Cost.** Two more derivations with scrypt when the salts differ. The files' formats are unchanged.

**By design.** Two cases need `--backup-passphrase-command`. The host once had the backup's passphrase, but now has neither that
nor a key derived from it with the backup's salt. Opening the backup without those would break its encryption.

| Case | Rejected fix |
|---|---|
| Another host's backup that the home first uses after its change | Its salt is unknown at the change, so the home would have to keep the passphrase itself, a text that may be in use elsewhere. A salt that all hosts can compute would be public in advance |
| After `keys protect --remove` | The home has no secret left under which to keep the keys of encrypted backups |

Neither has a fix that keeps the protection:

- A value that opens a backup of an unknown salt is equivalent to the passphrase. Whoever has the home and its new passphrase
  could then open every file under the old one, including the future secrets of hosts and tenants that still use it.
- A salt from `home.seed` would be known to all hosts, but that file is in the clear in every backup. One stolen backup would let
  its holder compute scrypt in advance for all later passphrases. It would not open the existing backups either.
- After `--remove`, the remembered keys would lie in the clear. They open more than the home holds: a backup's deleted targets,
  and the secrets that other hosts add to it later.
- A backup that is written without being opened could not be verified, and would hold secrets under two passphrases, or in the clear.
  Overwriting all of it would lock out the other host without proof of its passphrase, and would not help a restore.

The error was "the passphrase is wrong", although the configured one had just opened the home. It now says that the backup has
another passphrase, why the home has no key to it, and which passphrase to pass.

**Tests.** `EachHostOpensASharedBackupAfterItsPassphraseChange` in `tests/cli/secret_backup_test.cc` fails without the fix.
`test_error_names_why_a_backup_needs_its_own_passphrase` checks the error and its remedy in both cases, and fails with the old error.

## A home that is restored from the shared backup

**Found by** an independent test of the fix above.

**How it showed.** A home that had lost `secrets/` and was restored from a shared backup no longer opened its own earlier backups.

**Cause.** The backup kept its passphrase check, and so never got the earlier keys that the writer's check used to carry.

**Fix.** Under one passphrase, a backup and its writer add all of each other's keys to their checks, and a restore adds the
backup's to the home's. That holds for equal salts too, where copying the check would drop the keys of other writers.

**Cost.** Two more derivations with scrypt in `keys backup` when the salts differ.

**Test.** `AHomeThatIsRestoredFromASharedBackupOpensItsEarlierBackups` in `tests/cli/secret_backup_test.cc`.

## A backup by another user

**Found by** the same test, by reading.

**Cause.** `keys backup` rewrites the home's passphrase check. Run by another user with write access, it left that file as theirs
with mode 0600, so the home's owner could not read it.

**Fix.** Only the owner or root rewrites it. For another user, the home counts as read-only.

**Test.** `AnotherUserDoesNotTakeOverThePassphraseCheck` in `tests/cli/secret_backup_test.cc`.
