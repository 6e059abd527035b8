# `fault_check observe` reports G11 as kept without a restore (F83)

**Found by** a tester on many machines.

**Cause.** G11's checks find no violation in a history without a restore, and `check_runs` prints `not measured` only for P3 and P5.

**Open.** No fix was tried. A verdict should depend on what the history contains.

**Test.** `test_fault_check_gives_no_verdict_on_restores_without_one` expects the failure.
