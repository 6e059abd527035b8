# A failed read of a directory aborted a command, or made a backup incomplete

**Found by** a review of the design, and reproduced by a tester of the core, who failed one read with `ESTALE`.

**How it showed.** Of 60 positions of the failure, one gave a successful `keys backup` without `home.seed`, and 20 gave SIGABRT.

**Cause.** `directory_iterator(path, error)` reports only its first read, which most callers ignored, and throws at a later one.

**Fix.** `ListDirectory` returns a status, and only a missing directory is empty. The keyring, the generations' history, the studies, the metadata's log and the migration use it and pass its errors on. The linter refuses the throwing form.

A tester of the fix found that it stopped a service account without access to `generations/`, which 0.5.0 had served. That denial is lasting and means that the account has no history, so it counts as one again.

**Test.** `AFailedDirectoryReadFailsTheBackupOrLeavesItComplete` fails each of 40 reads in turn.
