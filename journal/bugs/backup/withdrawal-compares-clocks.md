# K56: two checks compared clocks

**Found by** reading the journal, where both were stated limits. Both reproduce.

## A withdrawal

**How it showed.** A model was published while the coordinator's clock was an hour ahead. After a restore had lost it, it was published again and withdrawn. Restoring the newer backup offered the first publication again.

**Cause.** A withdrawal [covered the same content](withdrawn-model-after-restore.md) only if its time was later than the publication's.

**Fix.** The comparison is gone. A withdrawal covers its content until a publication marks it as superseded. `catalog publish` now reads the coordinators' copies for that, and fails if it cannot save the mark. The coordinator
records and marks the withdrawals in the catalog's record itself, with their digests, which includes those of earlier releases.

**Cost.** If a publication was made while no reachable copy had the withdrawal, a later `cluster init` that finds it withdraws the model, and the operator must publish it again.

**Test.** `LedgerRecoveryTest.AWithdrawalCoversContentThatALaterClockPublishedBeforeIt` failed on 0.5.0.

## The upgrade from 0.4.0 (open)

**How it shows.** If a store group's clock was ahead when it started, the upgrade takes it for [a group from the other side of a restore](upgrade-accepts-group-of-undone-restore.md), and refuses.

**No fix is possible.** The disks of 0.4.0 have only a random identifier and that creation time, and group 0 has no record of an undone restore. A group that such a restore filled, once the jobs without results are deleted, differs from
a correct one with a wrong clock only in data whose absence nothing records. Accepting both loses acknowledged jobs silently, and refusing both loses nothing. The three checks without a clock that the earlier entry lists each misjudge a case. The refusal names the remedy, a backup and its restore.

**Test.** `test_known_issue_a_group_whose_clock_was_ahead_is_upgraded` in `tests/compatibility/undone_restore_test.py` is the expected failure.
