# A repeated write counted the one copy of its refused predecessor

**Found by** reading, and then shown on simulated stores.

**How it showed.** Two full stores refused a SEAL fingerprint. The repeated write succeeded, and the fingerprint was gone after the
loss of the third disk. So was an object whose repetition had other content, as that of a public key or a manifest entry may.

**Cause.** The gateway skipped a fingerprint that a listing had. And callers take `ALREADY_EXISTS` for a stored object, although
stores that have only its name return that too.

**Fix.** A listed fingerprint counts only if two stores have its content. `PutInHomeGroups` writes the conflicting content again
before it returns `ALREADY_EXISTS`.

**Cost.** One read and one write after a conflict. While every group is full, a conflict gives `DISK_FULL`.

**Tests.** The three of `RefusedWriteTest`, which fail without the fix.
