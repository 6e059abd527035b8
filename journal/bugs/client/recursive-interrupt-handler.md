# F70: Ctrl-C crashed or hung Python

**Found by** a tester of the clients.

**How it showed.** After Polars was imported during a call, or `progress` called `run_many`, a later Ctrl-C gave SIGSEGV or a hang.

**Cause.** The flag that should have kept the handler from being installed twice was never set, so the handler became its own predecessor.

**Fix.** Setting the flag would have ended the recursion, but once another library had chained to the handler, no later call would have stopped on Ctrl-C. Instead each installation takes the next of 16 handlers, each with its
own predecessor, and frees it if it can restore that. No handler is in the chain twice, and nested calls need no special case.

**Test.** `test_interrupt_works_after_a_callback_has_installed_a_handler`. Both cases fail with 0.5.0.
