# Records keep their identity

## Problem

A right score under the wrong patient passes every cryptographic check. Release 0.3.0 produced such
scores in about twenty ways, which had three causes in the client library and Python:

| Cause | Example |
|---|---|
| Column labels were seen only on pandas data frames | A Polars table in another order gave -40 for 40; `x @ series` gave 16.6 for 8.6 |
| Row labels lived only in one Python object, or in a file without a checksum | After `submit_batch`, `patients.join(result.to_frame())` gave 102, 134, 88 for 88, 102, 134. Two merged frames combined different patients |
| NumPy converts almost anything | A masked 99 became 99, two days and 48 hours became 2 and 48, and a `poly1d` was read backwards |

A merged batch also kept its first part's job identifier, so new laboratory values returned the old
result, and `run(old_circuit)` on one host registered the old model for all hosts.

## Binding row labels

| Option | Outcome |
|---|---|
| Labels in the batch file | Rejected: batch files travel, and would carry patient identifiers |
| A plain hash of the labels | Rejected: identifiers can be guessed, and equal hashes link jobs |
| Labels in the home only, with a checksum | Detects a flipped bit, but neither a merge of different patients nor a host that lacks the file |
| **An HMAC in the batch, and its hash with the job identifier at the service** | Chosen. A merge compares HMACs without any key. A result knows that it has labels, so it can refuse |

- The HMAC covers the labels' text and the skipped rows, but no name or dtype, so `int32` and `int64`
  indexes and a CSV column agree.
- The default index 0, 1, 2 must be bound too, or it would merge with the index 1, 0, 2. It is never
  saved: a result tries it as a candidate, which works on any host that has the secret.
- `run` in Python saves nothing. Its caller has the labels, and a request per patient would
  otherwise leave a file per patient and wait for two `fsync` calls. That broke a promise, and [was reversed](../bugs/records/run-saves-no-labels.md).
- A SEAL generation has no secret in the home, so a random `home.seed` keys the HMAC. The first
  version put it in `secrets/`, which a SEAL home promises not to have.
- The merged identifier first hashed the sorted identifiers. That changed which calls make a new job,
  which an existing test relied on, and gained only the avoidance of a harmless duplicate.
- Labels are removed only on the service's word: deleted, or unknown and expired. An error of the
  submission is no evidence, since a certificate can be revoked after acceptance. Files of version 1
  do not expire, because their jobs cannot tell that labels are missing.

## In-place operators

Raising `TypeError` for every `+=` would break `total += x`, which worked. Instead a `Value` is a
mutable reference to an immutable node. NumPy's scalars are immutable, so `x[0]` and `x.sum()` rebind.
Only a write that a live slice would share is refused. A seeded test compares 300 random programs
with NumPy.

## Converted models

Dropped columns are found from the structure of a leading `ColumnTransformer`. Finding them by zero
weights was rejected: it would also remove the columns that a Lasso zeroes, and change the record's
width at each refit. A model that was fitted on an array keeps their positions, with a fixed range.
The deviation from the model is measured on 128 records, not proved; the bound is charged the
greater of 0.1% of `max_error` and 4 sqrt(column count) times that deviation.

## Fork and exit

gRPC's own fork support requires that no call is in progress and restarts none of the client's
threads, and it was not tried. The child is refused instead, and leaks what it inherited.

At exit, CPython 3.11 ends a daemon thread with `pthread_exit` when it takes the GIL. The first fix
suspended the thread in a scope guard, and the process still aborted in all three tests; `catch (...)`
around the acquisition works. If a thread is still in a call, the process then skips the C exit
handlers, which would free OpenSSL's state under it.

## Cost

1,000,000 records of 4 columns through one dot product at `small`, on a local cluster of two workers.
Three alternating runs of each release on a machine with a load of about 55 on 32 cores, so the table
has the client's CPU seconds, as median (worst). Wall times were 1.4 to 2.9 s and too noisy to compare.

| Call | 0.3.0 | With labels |
|---|---|---|
| `run`, array | 1.23 (1.28) | 1.18 (1.30) |
| `run`, default index | 1.13 (1.18) | 1.01 (1.11) |
| `run`, shuffled integer index | 1.02 (1.03) | 1.03 (1.12) |
| `run`, text index of 15 characters | 0.96 (0.97) | 1.21 (1.30) |
| `encrypt`, text index, which now saves 19 MB | 0.36 (0.37) | 0.68 (0.69) |

Searching a series' whole index with the inexact column matcher took 1.3 s per million labels, so a
series whose name matches the column is searched for the exact name only.

## Tests against 0.3.0

The new Python tests ran against the 0.3.0 wheel: 88 failed, some only for a new argument or message,
and the rest are controls. The test of an inherited client was not run there, because it hangs. The
C++ tests of labels use new interfaces, so they were not seen to fail.

## Implementation details

Listing jobs checks every
file, and saving labels checks a random 16.

## Where row labels are kept

| Where | What | Checked by |
|---|---|---|
| The batch | HMAC-SHA-256 of the labels, under the generation's secret. A SEAL generation uses the random `home.seed` | A merge |
| The service | SHA-256 of the job identifier and that HMAC, so jobs cannot be linked | A result, before it takes labels; a repeated submission |
| `TENANT_DIR/identifiers/JOB` | The labels and their HMAC, with a checksum and mode 0600; at most 1 GiB | Every read |

Saved labels are removed when the client deletes their job or finds it deleted, and when their batch
was never accepted and is past the submission window or its generation.

The client checks every record's range before it encrypts any. A batch file holds a format version, the
job's header and identifier, the HMAC of its row labels and the encrypted parts, under chained SHA-256
checksums. A merged batch's identifier has the earliest creation time of its inputs and a hash of their identifiers.

## Rules in 0.5.0

Identifiers and data frame indexes are **row labels**. They never leave the hospital: the home keeps them in
`identifiers/` until their job is deleted, up to 1 GiB per job. The batch holds a keyed hash of them, so a result cannot
get another batch's labels. Those of an unsubmitted batch stay for as long as the service would accept it. Any host may
merge a batch that has only some of its inputs, so only a later `job list` removes its labels, after copying them to the merged jobs.

On a host without the saved labels, `job result` needs `--labels IN.csv --id-column NAME` or `--no-labels`. If the job
skipped records, `--no-labels` omits their rows and reports `omits_skipped_rows`, and `--labels` must be its whole input,
with the options that it was read with: `--labels NAME=IN.csv` for
each of several files, and `--on-invalid skip` for a pipe.

The secret of any one output verifies the labels. For a target, that holds if the host that encrypted the batch, or the
first of merged batches, had it too, and for a circuit's first 8 targets. A host that
cannot verify them treats every job with labels and `--on-invalid skip` as one that skipped records; copy `identifiers/` to it.
