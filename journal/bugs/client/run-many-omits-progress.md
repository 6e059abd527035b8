# `Client.run_many` never called `progress`

**Found by** an independent test of the clients.

**How it showed.** `run` reported its phases for 200,000 records, and `run_many` reported none.

**Cause.** Its check for the end of the iteration replaced the callback.

**Fix.** The check calls `progress`, on the threads of `run_many`. That has no other cost.

**Test.** `test_run_many_reports_progress` fails without the fix.
