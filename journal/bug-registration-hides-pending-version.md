# Python's `register_circuit` did not report that the name kept its previous version

**Found by** an independent test of the clients (promise CLI-4).

**How it showed.** A retrained model needed new keys. The call returned None, and `run` of the name gave the old model's scores.

**Cause.** Such a version waits for its keys, as promised, but only the command line said so.

**Fix.** The call returns False while the version is pending. `subscribe_circuit` returns its model as before; its docstring names the digests to compare.

**Rejected** without a prototype. Fetching the plan, as the command does, would make every registration wait for a compilation.

**Cost.** One more call per registration. A caller that ignores the value still runs the previous version.

**Test.** `test_registration_reports_that_the_name_keeps_its_previous_version` in `test_client.py` fails without the fix.
