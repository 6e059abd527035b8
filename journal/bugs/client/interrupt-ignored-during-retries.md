# Ctrl-C did not end a Python call that waited for the service

**Found by** an independent test of the clients.

**How it showed.** With the cluster down, `run`, `get_result` and `run_many` ignored four SIGINTs in 20 s.

**Cause.** Python raises `KeyboardInterrupt` only in a callback or after the call, and retries run no callback.

**Fix.** During a call on the main thread, a handler in front of Python's default one sets a flag, and a thread turns that into a stop
request, as for a cancelled coroutine. `run_many` stops its other threads too.

**Rejected** without a prototype. `signal.set_wakeup_fd` belongs to asyncio. Running each call on another thread would move the
callbacks there.

**Cost.** One thread per such call. Like a timeout, Ctrl-C can now cancel the call's jobs. A program's own SIGINT handler still runs
only in a callback or after the call.

**Test.** `test_interrupt_ends_a_call_during_an_outage` fails without the fix.

## Leaving a loop over `run_many`

**Found by** an independent test of the fix. Ctrl-C in the loop's body only closes the generator, as `break` does. That waited for the pending
submissions, which retry during an outage.

**Cause.** Only `KeyboardInterrupt` requested a stop, because a stop cancels the call's jobs, and `run_many` promises that later jobs keep running.

**Fix.** Every end of the iteration requests a stop, under a `CallContext` with `keeps_jobs_on_stop`. Only the timeout cancels its jobs.

**Cost.** Ctrl-C leaves the accepted jobs of `Client.run_many` running, as in 2e55e21. A batch that is not accepted when the loop ends may never be.

**Tests.** `test_closing_run_many_ends_its_retries` fails without the fix. `test_only_the_timeout_of_run_many_cancels_its_jobs` covers what must stay.
