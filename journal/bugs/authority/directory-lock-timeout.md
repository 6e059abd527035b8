# Waiting for the cluster directory's lock ignored `--timeout`, and a restore took no lock

**Found by** reading the fix for [concurrent commands](concurrent-authority-commands.md).

**How it showed.** While another command held `DIR/lock`, `cluster up --timeout 1` and `replace-store --timeout 1` waited
without limit. `cluster restore` ran beside any command that changes DIR or starts nodes.

**Cause.** The lock was a blocking `flock`, and the restore had been left out.

**Fix.** A command with `--timeout` fails with `DEADLINE_EXCEEDED` once it has waited that long for a lock. `cluster restore`
holds the lock exclusively. `cluster init` shares it, because it could otherwise create the metadata during a restore.

**Cost.** Commands that change DIR wait for a running restore. Those without `--timeout` still wait without limit.

**Tests.** `DirectoryLockTest`.
