# F23: an expiry on another host erased a confirmed snapshot's files

**Found by** a tester of the dependencies, with two FUSE mounts in place of NFS.

**How it showed.** `backup` saved snapshot 2 while `expire-backup` ran on the second mount. Both succeeded, and the restore lacked a file. Under the tests' NFS shim, every backup instead failed with "another backup uses".

**Cause.** The lock was on the directory, which NFS refuses or keeps on one host. Every error of `flock` counted as contention, and a snapshot's file replaced an existing one.

**Fix.** Each command locks the regular file `BACKUP/.lock` through `WaitForLock`, which takes all of the operator's locks. A snapshot is created with `CommitNew`, so two backups never share an identifier, even on a mount without locks.

- Only a writer creates the file, because a backup on a read-only medium must restore. It gets the owner of `content/`, so that an expiry as root does not lock out the backups' user.
- The directory is still locked where that works, because 0.5.0 on the same host knows no other lock.

**Cost.** One hidden file, which 0.5.0 ignores. An expiry of 0.5.0 on another host still excludes nothing, so the changelog has an upgrade step. No real NFS server was tried.

**Tests.** `BackupRepairTest.ACommandOnAnotherHostExcludesBackupsAndExpiries` and `DirectoryLockTest.ABackupMayBeOnNfs`. Both failed without the fix. No test covers the refusal to replace a snapshot.
