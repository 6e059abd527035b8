# A job with a skipped record could not get its identifiers on another host (PROM-4)

**Found by** an independent test of the client.

**How it showed.** For a ward's job with `--on-invalid skip`, `job result --labels` with the job's own input failed with
"there are 3 row labels for 2 rows".

**Cause.** The label commitment covers the skipped rows, but `--labels` read only the identifier column.

**Fix.** If the column alone does not match, `job result` reads the file with the job's plan, as `encrypt` did, and
checks the identifiers and skipped rows that this gives. For the same reason it takes the options of the file's dialect,
one `--labels NAME=FILE` per input, and no `--id-column` if the job had none. A stream can be read only once, so it
needs `--on-invalid skip`. Python had the same gap, and an index cannot tell which rows were skipped, so `get_result`
takes the job's `inputs`.

**Cost.** The file of such a job is read twice.

**Tests.** `TheInputOfAJobWithSkippedRecordsSuppliesItsLabels` and `TheFilesOfSeveralInputsSupplyTheSkippedRecords` in
`tests/cli/label_retention_test.cc` fail with the client of 2e55e21. `python/tests/test_key_files.py` covers Python.
