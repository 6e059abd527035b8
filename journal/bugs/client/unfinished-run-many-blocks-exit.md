# An unfinished `run_many` keeps Python from exiting

**Found by** an independent test of the clients.

**How it shows.** A program reads one result of `run_many` and then ends, while the other jobs wait for a worker. It was still running 70 s later.

**Cause.** Python joins the threads of `concurrent.futures` before it finalizes the generator, whose `finally` would stop them.

**Open.** No fix was tried. Python has no public hook before that join, so the iterator would need its own daemon threads. `close()` on the iterator avoids it.

**Test.** `test_a_program_with_an_unfinished_run_many_exits` expects the failure.
