# A delivery lacked rows or outputs, and told nobody (F15)

**Found by** a tester of the studies. Of five records the second was skipped, and `job deliver --no-labels` signed four rows. The recipient can match rows only by position, so row 2 had the dose of patient 3.

**Cause.** `--no-labels` returned before the saved positions were read, and the delivery returned before the warning of `job result`. It also discarded the report of the file's writer, so an output arrived as empty cells if the sender had another secret under its target's name. A missing target was already refused.

**Fix.** A delivery has one row per input record, or is refused: `--no-labels` now only tolerates missing labels of a job that skipped nothing. The signed content has the count of skipped records, and both commands print it. Any unreadable output refuses the delivery.
`job result --no-labels` names the indexes of the rows that it omits, if the home has them.

**Tests.** `StudyCommandTest.DeliversAPublishedResultWithoutIdentifiers` failed without the fix. `AResultWithAnUnreadableOutputIsNotDelivered` covers the second case, whose commands succeeded with release 0.5.0.

**Cost.** One field in a delivery, which 0.5.0 ignores. A recipient with 0.5.0 gets the right rows, and no notice.
