# Members forgot their first holders, and a second history revealed one hospital (K40)

**Found by** a reading of the journal, which had it as a limit. After a study of five and a restore from before the first generation, new holders released a study of four members that had lost `HOME/studies/`.

**Cause.** The first roster's digest was only in that directory, which `keys backup` omits because it has the approval log.

**Fix.** The pin is also an empty file in `secrets/`, with consortium and digest in its name. The one list of backed-up files has it, so `keys backup`, `verify` and `restore` cover it, also for a home of 0.5.0 that has only the old file.
Its creation prints the notice to repeat the backup. A name merges across hosts without a conflict, and has no content to corrupt.

**Tests.** `DisclosureTest.MembersKeepTheFirstRosterWithoutTheirStudyDirectory` and `ABackupOfTheKeysHasTheFirstRoster` both opened the second total without the fix. `ReleasedStudyTest` covers a home and a backup of 0.5.0.

**Cost.** After the upgrade, `keys verify` refuses a member's backup until it is repeated.

**Remains.** A home from a backup that precedes its first contribution has the bytes of one that never contributed. All members of the second study must be in that state. This is [a rollback](rollback-and-other-consortia.md).
