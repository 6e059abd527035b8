# One corrupt file refused a whole restore

**Found by** reading the README's known issues, where it had no test.

**How it showed.** With one flipped bit in the file of one tenant's result, `cluster restore` ended with `DATA_LOSS`, also with `--accept-data-loss`. Snapshots share their files, so the stated remedy, an earlier
snapshot, had to precede that job, and lost every tenant's later work.

**Cause.** The restore verified all files first, and had no notion of a part of a snapshot. A page has up to 1,000 objects, and a snapshot's index had one copy.

**Fix.** A damaged file costs only its own content, and a restore writes only what a digest covers. It still refuses by default, because another copy of the backup or a repair may lose nothing, but the refusal and
`verify-backup` now name what would be lost. `--accept-data-loss` restores the rest, and writes the list to `DIR/unrestored-objects.txt` before it changes the stores.

| Damaged or unreadable | Lost |
|---|---|
| A result's file | Its job. The record is left out too, so the batch can run again |
| Another object's file | That object. Until its tenant replaces or deletes what refers to it, backups are refused as after any loss in the stores |
| A page | The objects whose bytes in it changed. The page's listing has the names, digests and tombstones, and now a checksum of its own |
| A page without an intact listing, as in a snapshot of 0.5.0 | The page. The list names it, and every job that has results but no record |
| The index | Nothing, since `.listings/` has a copy. A snapshot of 0.5.0 has none, and is lost |

The identifier of a restore covers that list. Otherwise a restore that is interrupted, and repeated after the file has become readable, would report no loss for stores that lack the job.

| Rejected | Why |
|---|---|
| Keeping the record of a job without its result | Every tenant's backups are then refused until that tenant deletes the job, after which its batch cannot run again |
| Parsing a corrupt page that has no listing | A flipped bit in a tombstone could delete other objects without a trace |
| Taking a lost object from another snapshot's page | It helps only for a missing or truncated page. The next backup's [repair](damage-is-missed-and-stays.md) does that |

**Cost.** One more file for each snapshot, and 32 bytes for each listing. A damaged snapshot's affected pages are read twice more.

**Tests.** The first seven cases of `DamagedRestoreTest`, which all failed without the fix. A tester then found [four further bugs](after-a-damaged-snapshot.md).
