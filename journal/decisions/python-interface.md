# The Python interface

All figures are from a shared 32-core guest with a load average of 25 to 80, so wall times are
noisy and CPU times are the better guide.

## What is in Python and what in C++

Parsing, validation, range checks, packing, cryptography, verification and retries are the C++
library's. Python only builds circuit JSON and converts arrays. For scikit-learn I considered one
formula per estimator class, but each has options (`whiten`, `with_mean`, `feature_range`) that a
formula can silently miss. Instead the model is evaluated at the center of the input ranges and one
step along each feature, which gives the affine map of a whole pipeline, and the map is then checked
on 64 random records. The list of accepted classes remains, because 64 records cannot prove that an
unknown step is affine.

## Gaps that timing found

`bench/measure_python.py` runs one circuit on 1 to 100,000 records through arrays, data frames and
the command line. Arrays and data frames were equal within noise at every size, and encryption was
about a tenth of a large job, so conversion needed no work.

**The worst gap was the wheel's `keylease` command**: 0.54 s for one record against 0.15 s from
Python. It was a console script that imported the package, and so NumPy, before it executed the real
program. `keylease --version` took 0.383, 0.360 and 0.355 s through the script and 0.032, 0.033 and
0.032 s directly, measured alternately. The wheel now installs the programs themselves, and the
one-record job takes 0.29 s.

**`run_many` did all cryptography on the calling thread**, 4 to 6 ms per job at `medium`, which
limits one caller to about 200 jobs a second. It now uses two thread pools. For 100 jobs,
alternately:

| Milliseconds per job | Calling thread's CPU | Wall |
|---|---|---|
| Calling thread | 6.02, 5.80, 4.07 | 15.2, 14.7, 16.0 |
| Thread pools | 0.45, 0.54, 0.57 | 13.1, 13.0, 15.3 |

The wall time gained only 4 to 14%, because this cluster was the limit. Deferred encryption has a
hazard: a generator that refills one array would have had later records encrypted for earlier jobs.
The records are therefore copied first, and a test does exactly that.

## Building the wheel

The first wheel build got no hits from ccache. scikit-build-core selects Python's compiler, `g++`,
while CMake selects `c++`, and ccache hashes the name. The test script now sets `CXX`.

## Timings of release 0.1.0

`python bench/measure_python.py` times a 30-feature risk score at `medium` on a local cluster of four
workers. These are medians of three runs, with the worst in parentheses, on a 32-core AMD EPYC (Zen
5) guest that was shared with other work, with release 0.1.0. The cluster's evaluation takes most of each time.

| Records | `run`, array | `run`, data frame | `keylease run`, CSV | `encrypt` alone |
|---|---|---|---|---|
| 1 | 0.13 s (0.38) | 0.11 s (0.16) | 0.29 s (0.32) | 0.012 s (0.013) |
| 1,000 | 0.39 s (0.49) | 0.35 s (0.39) | 0.59 s (0.59) | 0.017 s (0.017) |
| 100,000 | 4.2 s (4.5) | 4.1 s (4.4) | 4.6 s (5.7) | 0.43 s (0.45) |

100 jobs of 10 records take 12.3 s (12.7) with `run` in a loop, and 0.95 s (1.1) with `run_many`.

## Rules in 0.5.0

A file's version is the SHA-256 of its bytes. If the cluster has
it only with LF line endings and without its byte order mark, that version runs.

An input without `columns` takes a table by position. For an input of length 1, a `Series` or a one-dimensional array is
a column. Numbers may be Python's, NumPy's, `Decimal` or `Fraction`. An invalid value raises an error that locates it;
with `on_invalid="skip"`, its record gets a row of NaN, and `Result.skipped` has the reason. Other containers always
raise an error, among them the nested mappings of `frame.to_dict()` and a list of a table's columns.

The summary rows that refuse a CSV file refuse records in Python and C++ too: a label such as `Total` in the index or the first
column and, for a statistic of the batch, a row without an identifier or with the sums or means of others. Python examines the first eight columns that are no inputs.

If `on_invalid="skip"` leaves a batch no record, `run` and `run_many` return its rows of NaN without a job, so its
idempotency key is not used. `job_id` and `generation` are None, and `delete_jobs` ignores None. For such a batch,
`submit`, `encrypt` and circuits with `sum_records` or `mean_records` raise `InvalidInputError`.

`unknown_category_counts` has the count of unknown categories for each column with any. Its keys are
names, or indexes as text, after `INPUT.` if the circuit has several inputs. C++'s `Result` and the JSON of `run`, `encrypt` and
`job result` have it too. The counts are saved with the row labels, and never sent. Where another process cannot find them, as for a merged
batch or on another host, they are None; `get_result(inputs=...)` counts again.
