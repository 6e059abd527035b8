# Two kinds of detected fault started no lasting probation

**Found by** a review of the design, as part of K13. A tester of the core then showed the second on real processes, in 3 of 3 runs. The bound of 2^-40 per task relies on both.

| Fault | Cause | Fix |
|---|---|---|
| A member's input changes in a merged task that runs once | The change looked like a bad input. The member ran alone, and the batch counted as a success | A member's error is a fault if a second parse succeeds, or if its input no longer has the digest that the fetch verified |
| Any fault, while the worker's disk is full | The marker was written once, and a failure was only logged. A restart then ended the probation | The marker exists under another name from the start, so that recording it is a rename. A failed update is repeated every second, and the worker's status reports it |

**Rejected:** counting every member that fails in a batch and succeeds alone. An input without a `record_count` does that without any fault, so a tenant could suspend workers.

**Tests.** `BatchCorruptionTest.AFlipInAnInputStartsAProbation`, `CheckPolicyTest.AProbationThatCannotBeRecordedIsReportedAndRecordedLater` and `RecordingAProbationCreatesNoFile` failed before. The first reaches only the second parse, and not the digest.

**Cost.** An invalid member is parsed twice. A data directory has the empty file `probation.spare`, which 0.5.0 ignores. A worker that restarts before its disk accepts even a rename still loses the probation.
