# F79: a timeout of `AsyncClient.submit` or `submit_batch` left its job running

**Found by** a tester of the clients.

**`AsyncClient.submit`** raised its timeout if the event loop was busy when the job was accepted, and discarded the job's identifier. A step that succeeds after its call has ended is now rolled back, which cancels a job without an
idempotency key. `test_a_submission_that_is_cancelled_after_its_acceptance_cancels_its_job` fails with 0.5.0.

**`submit_batch`** keeps its job, because two promises conflict. The manual said that a timeout cancels the call's job. G1 says that submitting a batch again returns the same job, and a caller does that after a timeout.
With a cancellation, the repetition would return a cancelled job, and the batch could never run: a ward that has kept only the batch would lose its records. G1 protects data, so it wins, as it already did for idempotency keys.
The manual now says so.
