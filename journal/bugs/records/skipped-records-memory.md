# Memory grew with the skipped records

PROM-8. Found by an independent test of the client.

## Symptom

`--on-invalid skip` took 4.5 GB for 6 million rows, and saved 870 MB of identifiers.

## Cause

Each skipped row kept a message with the file's path in memory. Saving the labels copied all of them twice more.

## Fix

`SkippedRowList` keeps the rows in an encrypted spool, like the identifiers, and they are hashed and saved block by block.
A saved reason names only the column, as Python's does. The label file's format and the labels' digest are unchanged.

## Cost

More than 1 MiB of reasons goes to `$TMPDIR`, in Python too. `job result` still loads a job's whole label file.

## Test

`SkippedRecordsTest.MemoryDoesNotGrowWithTheSkippedRecords`.
