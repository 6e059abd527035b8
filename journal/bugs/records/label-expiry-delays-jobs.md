# The check for expired row labels delayed a job by up to 17 round trips

**Found by** an independent test of the fix that made Python's `run` save its labels. For `run` it was a regression; `submit` and the command line
had always made that check.

**How it showed.** At a round trip of 100 ms, `run` took 2.2 s instead of 0.24 s, and failed with `timeout=1.5`. A store group without a quorum
added 30 s.

**Cause.** Before saving labels, the caller asked for the states of 16 earlier jobs in turn, under its own deadline.

**Fix.** One background thread makes the check, with its 16 calls at once. A client that closes waits up to 2 s for it.

**Cost.** A command that saves labels can end two round trips later, or 2 s later while the service does not answer.

**Tests.** `JobServiceTest.SavingLabelsDoesNotWaitForTheService`, which fails without the fix, and
`RecordIdentityTest.LaterBatchesRemoveTheLabelsOfAJobThatAnotherHostDeleted`.

**Regression.** At first the client did not wait, and an independent test showed that `keylease encrypt` exited before it had checked any file.
`test_encrypt_removes_the_labels_of_jobs_that_another_host_deleted` fails without the wait.

**A regression.** An independent test showed that a Python client that was dropped without `close()` held the GIL during that wait, for 2 s in an outage. Its
deleter now releases the GIL, which `test_a_dropped_client_does_not_hold_the_gil` requires.
