# A very long timeout failed at once

**Found by** an independent test of the clients.

**How it showed.** `Job.get_result(timeout=9999999999)` raised `DeadlineExceededError` for a finished job, and `math.inf` raised
`OverflowError`.

**Cause.** That timeout, like `unavailable_timeout` and `overloaded_timeout`, bypassed the maximum of other timeouts, and overflowed
a `timedelta` or a count of nanoseconds.

**Fix.** All three are limited to 10^9 s. The command line refuses such values, and the installed C++ interface takes deadlines.

**Cost.** None.

**Test.** `test_very_long_timeout_does_not_overflow` in `test_client.py` fails without the fix.
