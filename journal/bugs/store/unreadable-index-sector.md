# An unreadable sector in a store's index was never repaired (F56)

**Found by** a tester of the storage, with an image in which one sector failed reads until it was written.

**How it showed.** In a table, the store reopened for ever, and responded often enough that no spare took its slot. In the write-ahead log, the process ended at every start.

**Cause.** RocksDB reports `EIO` as an I/O error, and only corruption led to the salvage. The salvage would also have failed, because it copied the log with one call.

**Fix.** After an I/O error, the store reads its index's files itself. If a read fails twice, and a write succeeds in between, the index is corrupt. A disk that fails as a whole is still only reopened.
The salvage takes an unreadable block of a log for zeros.

**Test.** `DamagedDiskTest.AnIndexWithALastingReadErrorIsSalvaged` failed without the fix.

**Cost.** One read of the index after each I/O error.
