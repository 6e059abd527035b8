# Job identifiers and collection

## A retry must never make a second job

The first plan was an admission window: etcd remembers each identifier for as long as submissions
that old are admitted. A hospital that encrypts on Friday and submits on Monday needs a window of
days, and at 200,000 jobs a minute one day is 288 million keys. A short window refuses that hospital.

Instead there is no window. etcd holds, per tenant, the greatest identifier that was ever archived.
Identifiers start with their creation time, so a new job is almost always above it and needs no
lookup. Any other identifier is looked up in the archive with a quorum read. No clock is trusted: a
client with a wrong clock only sends its own tenant down the slower path.

The lookup races with archival: it can miss a job that is accepted, finished and archived while the
read is in flight. Relying on the two-second archival delay would make safety depend on time, so
archival marks the lookups in flight as stale and they run again.

A deleted job keeps a tombstone under its record's name. That is the only space that grows with the
number of deleted jobs, and it is what keeps the identifier in use. Bounding that space later brought
a window back, in a weaker form: see [tombstone-merging.md](tombstone-merging.md).

## Inputs

Age does not prove that an input is unreferenced, since a coordinator can pause between the write
and the commit. A record in etcd per admission would prove it, at the cost of one more commit before
every upload.

Each admission gets a ticket instead (epoch, counter), held in memory only, and input names start
with it. A job is accepted only with a ticket that this term still holds. So after one commit has
confirmed the lead, everything below the lowest held ticket is dead, including whatever earlier
terms admitted and never accepted. One range deletion twice a second removes it and leaves one
tombstone in total.

One slow job holds that floor back, and at a gigabyte a second the disk would fill. So a job whose
ticket is still above the floor at archival deletes its own inputs, and the range later absorbs
those tombstones.

## Results

A job with no retry, hedge, cancellation or failover has no losing attempt and costs nothing here.
Otherwise the ranges around its winning results are deleted. Listing and deleting the losers would
miss a cut-off worker that writes later; a range tombstone refuses that write.

## Range deletions

A tenant's admission numbers increase, so one range deletion every 2 s covers most inputs. The results of losing
attempts go by deleting the ranges around the winning results.

## When each object is deleted

An object is deleted only after etcd has made a reference to it impossible. Deletions are
tombstones that also refuse late writes.

| Objects | Deleted when |
|---|---|
| Inputs, also of abandoned uploads | Their job has an outcome, or their admission has ended |
| Results of losing attempts | The outcome is durable |
| Results and the job record | The tenant's deletion, or the end of its retention period, is durable |
| Keys | The generation is retired, or the upload lost or is 7 days old and not prepared |

A retention period must pass both on the wall clock and in **cell time**, which the active
coordinator advances with its monotonic clock and commits every 10 s. A wrong clock, or time without
a coordinator, therefore only delays a deletion.

Plans are kept until their tenant is deleted, because old results need them.
