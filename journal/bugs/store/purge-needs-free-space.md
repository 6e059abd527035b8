# A full store kept a deleted tenant's small objects (L4)

## How it showed

It was a known issue with an expected failure. Objects of up to 2 KiB are rows of the index. Erasing them takes a flush and a compaction,
which write before they remove, so on a full disk the store logged `tenant_purge_postponed` until an operator freed space.

## Options

| Option | Outcome |
|---|---|
| Overwrite the rows in place | Log records and table blocks have checksums, and blocks are compressed together with other tenants' rows |
| Encrypt each tenant's rows, and erase its key in place | A new format, which leaves the names and everything that earlier releases wrote |
| Rebuild the index in memory, remove it and write it again | A crash in between loses the replica |
| Remove a reserve file, and then compact | The store's own writes, or the program that filled the disk, take the space first |
| **A reserve from which each write takes just its blocks** | Chosen |

## Fix

The index keeps `index-reserve` at one and a half times what a purge may write, and at least 768 KiB. During a purge, an append that finds the disk full
shortens the reserve by its own size and allocates those blocks at once. The purge refills the reserve from what it has freed, so the next deletion works too.

The file moves with a set-aside index. That index is opened only to erase tenants, and all its writes may use the reserve.

The first version sized the reserve by the write buffers, which count whole arena blocks of 1 MiB for each table. On a disk that results had filled,
it then took the space that the store keeps for job records, and `FullStoresRestartAndServeWhatOneOfThemLacks` failed in about a third of its runs. Taking
the reserve when the store opens did not cure that. The size of the write-ahead logs, which bounds a flush too, did.

## Tests

`FullDiskPurgeTest` fills the disk to its last byte before each step: for one object, for three tenants in turn in an index of 13 MB, and for a set-aside index. Each
failed with `DISK_FULL` without the reserve.

## Not covered

A disk that was full to its last byte before this release first opened it has no reserve. Its purge waits for space as before.
