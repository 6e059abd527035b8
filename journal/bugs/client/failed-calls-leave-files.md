# Failed calls leave files (parts of F81 and F82)

**Found by** testers of the dependencies and of the clients.

| How it shows | Cause |
|---|---|
| In a directory that it may write but not list, `run` exits with `IO_ERROR`, and its complete output exists | `AtomicFile::Commit` links the file before `SyncDirectory` opens the directory |
| The row labels of a call that expired before its job's acceptance stay in `identifiers/`: 347 files after about 1,000 such calls | Not traced. The labels are saved before the submission, and the call cannot know that no job exists |

**Open.** No fix was tried.

**Tests.** `test_failed_run_leaves_no_output_in_a_directory_that_it_cannot_list` and `test_call_that_expires_before_its_acceptance_leaves_no_label_file` expect the failures.
