# `run_many` raised a later batch's error before earlier results

**Found by** an independent test of the clients.

**How it showed.** Five valid batches preceded one with a text in a numeric column. The iteration yielded nothing, so the error
seemed to be that of the first batch.

**Cause.** Batches are converted ahead of the results. An exception of that step, or of the source of batches, left the loop at once.

**Fix.** Both clients first yield the results of the batches in flight. `KeyboardInterrupt` and a task's cancellation do not wait.

**Cost.** Such an error arrives only after the earlier jobs have finished.

**Test.** The six cases of `test_run_many_yields_the_results_that_precede_an_error` in `test_async_client.py` fail without the fix.
