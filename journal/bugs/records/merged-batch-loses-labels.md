# A home deleted the row labels of a job that another host had merged or submitted

**Found by** an independent test of the clients.

**How it showed.** One home encrypted two inputs separately, and another submitted their merged batch. The first then reported that the
labels were not saved. After a key rotation it deleted them, although the job existed.

**Cause.** A merged batch has a new job identifier, and only a submission from the same home copied the labels to it. The sources' files
looked like those of batches that were never submitted.

**Fix.** A batch with only some of its inputs gets a file in `identifiers/partial/` with its labels' HMAC, from which any job's commitment
can be computed. A result finds its labels that way. Only a complete job listing removes such labels. It does so once no merged batch can
be accepted any more, and first copies them to each job that is bound to them.

Earlier releases wrote no such file. The label file of a complete batch now says so, and each file that does not is treated as partial
unless the service has its job. Only `job delete` removes it directly, because `DELETED` is also the state of a partial batch after the window.

| Rejected option | Reason |
|---|---|
| Save the labels in `merge` | Another host may merge |
| List the jobs in each submission's check for expired labels | It would add a whole listing to many submissions |

**Cost.** One more synchronized file per partial batch. Their labels stay until a `job list` after a rotation or the submission window, also
if the merged job is deleted earlier. That listing makes a call per partial batch and reads the jobs twice. An earlier release's labels of a job
that expired or that another host deleted stay until a `job list`. A result without saved labels reads 64 bytes of each newer label file.

**Tests.** `test_labels_of_partial_batches_stay_with_a_job_that_another_host_merged` and
`test_partial_batches_of_an_earlier_release_keep_their_labels`, which fail without the fix.

**A read error.** An independent test of the fix injected one I/O error into the open of an earlier release's file, which then counted as complete and
was removed. A file or partial marker that cannot be read is now kept. `LabelTest.AnUnreadableFileMayBeOfAnEarlierRelease` shows it.

**A regression.** The same test showed that `delete_jobs` kept an earlier release's labels if the call also named an unknown job. It now removes them, as
`test_a_deletion_with_an_unknown_job_removes_the_labels_of_an_earlier_release` shows.

**A slow listing.** The first `job list` after an upgrade compared each deleted job's file with each older job, which took 29 s of CPU time for 4,000 of each.
It now first omits the jobs whose own file loads. Omitting each job that merely had a file lost the repair of a corrupt one, as an independent
test showed and `test_a_listing_repairs_corrupt_labels_from_a_partial_batch` guards. Jobs that other hosts labelled still cost one hash per pair, once.
