# Ctrl-C did not end a Python call that waited for the service

**Found by** an independent test of the clients (promise PY-7).

**How it showed.** With the cluster down, `run`, `get_result` and `run_many` ignored four SIGINTs in 20 s.

**Cause.** Python raises `KeyboardInterrupt` only in a callback or after the call, and retries run no callback.

**Fix.** During a call on the main thread, a handler in front of Python's default one sets a flag, and a thread turns that into a stop
request, as for a cancelled coroutine. `run_many` stops its other threads too.

**Rejected** without a prototype. `signal.set_wakeup_fd` belongs to asyncio. Running each call on another thread would move the
callbacks there.

**Cost.** One thread per such call. Like a timeout, Ctrl-C can now cancel the call's jobs. A program's own SIGINT handler still runs
only in a callback or after the call.

**Test.** `test_interrupt_ends_a_call_during_an_outage` fails without the fix.

**Open.** An independent test of the fix found that Ctrl-C in the body of a loop over `run_many` only closes the generator, as `break` does. That waits
for the pending submissions, which retry during an outage. No fix has been tried. `test_closing_run_many_ends_its_retries` expects the failure.
