# Failed calls leave files (parts of F81 and F82)

**Found by** testers of the dependencies and of the clients.

| How it shows | Cause |
|---|---|
| In a directory that it may write but not list, `run` exits with `IO_ERROR`, and its complete output exists | `AtomicFile::Commit` links the file before `SyncDirectory` opens the directory |
| The row labels of a call that expired before its job's acceptance stay in `identifiers/`: 347 files after about 1,000 such calls | The labels are saved before the batch is encrypted and uploaded, and were kept after every timeout or interruption |

**Fix of the output.** Such a directory cannot be opened for `fsync`, so `AtomicFile` calls `syncfs` on the file, and the command succeeds. That waits for all dirty data of the file system, but only in such a directory.

**Fix of the labels.** An error that precedes the first `SubmitJob` call says so, and the labels are then removed. Those of an idempotency key stay, because another process may submit the same job.

**Tests.** `test_run_writes_its_output_to_a_directory_that_it_cannot_list` and `test_a_call_that_ends_before_its_submission_leaves_no_labels` failed before the fixes.

**No fix for a submission without a response.** The client sees the same whether the gateway died before or after it passed the job on, and even `NOT_FOUND` can precede a late acceptance. Removing the labels could leave a result without them.
So they stay until the submission window has passed or the generation is retired; a listing then removes them. `test_call_that_expires_before_its_acceptance_leaves_no_label_file` expects that failure.
