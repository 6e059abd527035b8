# An unfinished `run_many` keeps Python from exiting

**Found by** an independent test of the clients.

**How it shows.** A program reads one result of `run_many` and then ends, while the other jobs wait for a worker. It was still running 70 s later.

**Cause.** Python joins the threads of `concurrent.futures` before it finalizes the generator, whose `finally` would stop them.

**Fix.** The iterator has its own daemon threads. `weakref.finalize` stops and joins them, at the iteration's end or at the program's exit.

**Rejected.** Daemon threads alone would be ended inside C++ code while the interpreter finalizes. `threading._register_atexit` is private.

**Test.** `test_a_program_with_an_unfinished_run_many_exits` was an expected failure.
