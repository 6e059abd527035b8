# Python's `run` and `run_many` saved no row labels

**Found by** an independent test of the clients.

**How it showed.** After `client.run(circuit, frame)`, reading the job on the same home gave `NOT_FOUND` for its labels.

**Cause.** That was [a decision](../../decisions/record-identity.md) for speed, but the manual of 2e55e21 says that the home keeps data frame indexes until their job
is deleted. The first response to the find only narrowed the manual.

**Fix.** Both calls, also of `AsyncClient`, save labels as `submit` does. Arrays, the default index and scorers still need no file.

**Cost.** One synchronized file per labelled job, until its deletion. Once a second, such a call also lists `identifiers/` and asks the service about
up to 16 of its jobs. In 150 alternating one-record calls on a busy machine, the median went from 23.6 to 25.0 ms, and the mean from 25 to 31 ms.
On a full disk the call now fails with `DISK_FULL`, as the command does. A read-only home still works.

**Test.** `test_run_and_run_many_save_labels_until_the_job_is_deleted` in `test_row_identity.py` fails without the fix.
