# A store outage of three hours could fail a job before its timeout

**Found by** an independent test of the core, from reading.

**How it showed.** A calculation predicted a failure after 21 minutes, from 1,000 attempts at 1.28 s apart. On a real cluster
with two stores stopped, an attempt took 11.3 s, because the worker tries the stores for 10 s. So the limit is reached
after about 3.1 hours, which affects only jobs with a `--job-timeout` above the default of 1 hour. That outage was not
run; the scheduler's test shows `ATTEMPTS_EXHAUSTED` at the 1,000th error.

**Cause.** Every restart of a part counted toward `kMaxRestartCount`, whatever its reason.

**Fix.** A restart after a transient error does not count. It has a backoff, and the job's timeout ends it. Lost
workers, lost intermediate values and hedges still count.

**Cost.** A job whose only worker keeps failing with `IO_ERROR` now ends at its timeout.

**Test.** `RecoveryTest.OutlastsALongStoreOutage`, with 1,100 errors instead of 100.
