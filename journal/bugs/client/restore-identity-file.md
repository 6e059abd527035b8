# A killed restore left its private key on disk

**Found by** an independent test of the operator's tools, from reading.

**How it showed.** After SIGKILL during `cluster restore`, `DIR/authority/restore.pem` remained. That identity may write
and delete any object for 7 days, and `protect-authority` does not encrypt it.

**Cause.** TLS credentials are loaded from a path, so the restore wrote a file, which only a normal return removed.

**Fix.** The identity is in an anonymous file in memory, which ends with the process. Unlinking a file after loading it
would have left a short window, and the key in the disk's free blocks.

**Test.** `RestoreTest.ARestoreCreatesNoFileBesideTheAuthority`.
