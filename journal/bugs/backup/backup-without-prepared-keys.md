# A backup verified without the keys of a prepared generation

**Found by** an independent test of the operator's tools, from reading.

**How it showed.** A tenant prepared 28 keys in two store groups, and the second group lost its disks. The backup was
saved, verified and restored. `keys activate` uploaded nothing and succeeded, and the next job failed with `NOT_FOUND`.

**Cause.** A prepared generation has no manifest, only one manifest entry per key in the home group. The check followed
manifests alone. A client uploads no key that has an entry.

**Fix.**

- A key that an entry of the prepared generation names must be in the backup.
- A restore omits every entry whose key the backup lacks, so the client uploads that key again. This covers unfinished
  uploads and extensions, earlier backups, and `--accept-data-loss`.
- Keys are copied after the entries. The groups are scanned in parallel, so an upload during a backup could otherwise
  leave an entry without its key, with no fault at all. This case is from reading.
- A referenced object must be in the group that the reference names, because a write that times out may leave a second
  copy in another group.

**The other references.** The current manifest and its keys, circuits, pending circuits, models, results and the plans
of succeeded jobs were checked already. Only open jobs need inputs and the retiring manifest, and a backup has none.
No record refers to public keys, which `keys extend` uploads again, or to SEAL fingerprints.

**Cost.** One more scan of the definitions, and a second hash per object in memory.

**Tests.** `BackupReplacementTest.ABackupThatLacksAPreparedKeyDoesNotVerify` and
`ACopyInAnotherGroupDoesNotSatisfyAReference`. No test forces the upload during a scan.
