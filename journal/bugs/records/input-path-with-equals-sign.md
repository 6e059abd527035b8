# `--input` refused a path that contains `=`

**Found by** an independent test of the clients.

**How it showed.** For a circuit with one input, `--input /data/date=2024-05-01/part-0.csv` gave "names no input".

**Cause.** Every argument with `=` was read as `NAME=PATH`.

**Fix.** An argument that does not start with the only input's `NAME=` is a path if that file exists. A misspelled name keeps its error.

**Not examined.** The test also saw exit status 1 for that error, and expected 2.

**Cost.** None.

**Test.** `test_input_path_may_contain_an_equals_sign` in `test_client.py` fails without the fix.

## Both readings name a file

**Found by** following a lead of an independent test. With the input `x`, `--input x=1/a.csv` silently read `1/a.csv`, although `x=1/a.csv` existed too.

**Fix.** That is refused, and the message says how to name either. If only the whole argument is a file, it is read.

**Test.** `test_input_argument_that_names_two_files_is_refused` fails without the fix.
