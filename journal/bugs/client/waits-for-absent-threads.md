# F71: Python waited for threads that could not finish

**In a forked child,** as a tester of the clients found, `AsyncClient` and an unfinished `run_many` hung, because their pools' threads do not exist there. Both now make the check for a fork before they wait, and raise
the error that `Client.run` does. `test_forked_child_is_refused_by_inherited_thread_pools` hangs with 0.5.0.

**In the garbage collector,** as a second tester found, an abandoned `run_many` that was collected on one of its own threads joined another, which waited for the first. No cycle was ever collected again. The finalizer now
joins only on the thread that began the iteration or on the main thread. `test_run_many_can_be_collected_on_one_of_its_own_threads` fails with 0.5.0.
