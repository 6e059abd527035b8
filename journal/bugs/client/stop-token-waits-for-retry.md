# A stop request waited for the retry delay

**Found by** an independent test of the clients.

**How it showed.** Under overload, `Run` ended up to 6.4 s after `request_stop`. The delay could reach 7.5 s, although the
manual says 5.

**Cause.** The wait between attempts ignored the stop token, and the random extra was added after the limit.

**Fix.** A waiting call looks at its token every 100 ms, and the limit includes the extra.

**Rejected.** A stop callback would post to the pool's loop from any thread, also while the pool is being destroyed.

**Cost.** Ten timer events a second for each waiting call that has a stop token. Under lasting overload, retries are 3.3 to
5 s apart instead of 5 to 7.5 s.

**Test.** `JobServiceTest.AStopRequestEndsTheWaitForTheNextAttempt`.
