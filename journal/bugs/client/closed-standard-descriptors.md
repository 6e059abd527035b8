# F16: with standard error closed, messages entered the result file

**Found by** a tester of the clients.

**How it showed.** `run ... 2>&-` wrote a progress line above the CSV header, so a reader moved each score by one record. With standard output closed too, the command aborted after its work.

**Cause.** The first file that the command kept open got descriptor 2.

**Fix.** Every program first occupies each closed standard descriptor. The servers do too, since a store's file could have received their log.

My first version opened `/dev/null` on all three, and a tester of the fix found that `run --output - >&-` then discarded its result and exited with 0. Only standard error gets it now; the others get a handle on which every use fails.

**Test.** `test_closed_standard_descriptors_do_not_reach_the_output`. Both cases fail with 0.5.0.
