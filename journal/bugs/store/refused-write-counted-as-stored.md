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

## Public keys

An independent test of the stores found two more cases.

**A repeated `keys extend` uploaded nothing**, because it could fetch the one copy of the refused key. `GetPublicKey` now writes a key
again if two stores lack its content, and fails with `DISK_FULL` if no group can take it. That costs one more lookup. With one store down
and another full, the copies cannot be counted; the key is then returned after 2 s, even if it has only one.
`test_repeated_key_extension_stores_two_copies_of_a_public_key` fails without the fix.

**After the loss of that copy, the name stayed unusable.** The full stores kept the first digest without content and refused any other.
Once the new disk had accepted the repetition, they also reported the name as damaged, and key changes and backups failed with `DATA_LOSS`.
A write or a repair now replaces an entry whose content no store has. The commit checks again that the entry has no content.
`MissingContentTest.ARefusedObjectWithoutACopyIsReplacedByOtherContent` and `.ARepairReplacesARefusedObjectWithoutACopyByOtherContent`
test the two paths.

## A public key with one store down and another full

**How it shows.** Two full stores refuse the public key of `keys create-ward`, and one of them then stops. The repeated command succeeds,
because it can fetch the one copy; `keys extend` makes the same check. After the loss of that disk, the ward cannot encrypt until
a host with the secret repeats the command. One lost disk thus undoes an acknowledged command, against G7. No result is lost or wrong,
because the secret yields a new public key.

**Cause.** `GetPublicKey` served wards and uploaders alike, and the stopped store may hold the second copy.

**Fix.** An uploader sets `requires_two_copies`, with which the gateway writes the key again unless it has counted two copies. That also
covers a count that exceeds its 2 s on a slow cluster. A fingerprint's count already had no such exception, and each commit writes its manifest again.

**Rejected.** Failing every such call would stop the wards, although full stores must serve reads (G7). A client that always uploads would
get `DISK_FULL` for a key that has two copies.

**Cost.** While no group can take the key, those commands fail even if the stopped store has the second copy. Earlier clients do not set the field.

**Test.** `test_acknowledged_public_key_survives_a_disk_loss`, which fails without the fix.
