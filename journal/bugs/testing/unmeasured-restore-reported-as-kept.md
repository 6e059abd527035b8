# `fault_check observe` reports G11 as kept without a restore (F83)

**Found by** a tester on many machines.

**Cause.** G11's checks find no violation in a history without a restore, and `check_runs` printed `not measured` only for P3 and P5.

**Fix.** A verdict depends on the history. G11 needs a restore, P3 and P5 the injector's log, and the others a job.

**Test.** `test_fault_check_gives_no_verdict_on_restores_without_one`, the former expected failure.
