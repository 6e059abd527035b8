# Saved labels of durations, periods and Arrow timestamps, or with a missing label, were not restored

**Found by** an independent test of the clients.

**How it showed.** `get_job(job_id).get_result().to_frame()` raised `NOT_FOUND` on the submitting host.

**Cause.** These levels were saved as text of the type `mixed`, without their dtype.

**Fix.** The type also names the dtype, if parsing the text with it returns every label. The text is unchanged, because the HMACs of stored
jobs cover it; `job result` still writes such a label as `<Timedelta('0 days 02:00:00')>`. Any other level, such as one of integers and
text, needs `get_result(index=...)` as before.

**Cost.** Such a level is parsed once when it is encoded.

**Test.** `test_durations_periods_and_missing_labels_are_restored`, which fails without the fix.
