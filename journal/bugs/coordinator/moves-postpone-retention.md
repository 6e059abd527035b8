# Moves of another tenant postponed retention for as long as they lasted

**Found by** a tester of the core, at 0.5.0.

**How it showed.** While an idle tenant moved every 6 s, results with a retention period of 2 s were still there after a minute.

**Cause.** Each move replaces the Shard, whose first sweep waited 10 s.

**Fix.** Sweeps start at multiples of 10 s from the term's start. The other periodic work of a Shard that deletes starts within 2 s, except that the removal of provisional jobs' orphaned results still waits 15 s from each move.

**Cost.** None.

**Test.** `TenantMoveTest.FrequentMovesOfAnotherTenantDoNotPostponeRetention`, which failed without the fix.
