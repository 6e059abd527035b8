# Five metadata nodes with intact disks did not restart after one had copied a log

**Found by** a tester of the operator's procedures, as a regression from 0.5.0 (promise G7). Nothing was lost.

**How it showed.** a was down while three others restarted. After a power loss, one host booted 10 s late or had a slow disk. Every node then reported "only 2 of 5 voters have a usable log", also after further restarts.

**Cause.** a copied the most recent entries, but kept its commit index. It ranked first by name, and the electors were taken from the membership that it knew to be committed, whose identifiers had been replaced.

**Fix.** A copy takes the source's commit index, as it would from a leader. Among five equal logs, the one with the highest commit index gives the membership, which also covers a copy from a node of 0.5.0.

**Cost.** `LogEntries` has a new field, which 0.5.0 ignores.

**Tests.** `FiveMembersTest.FourRestartAfterOneHasCopiedTheRejoinsOfThreeOthers` and `RestartPlanTest.FiveIgnoreAFormerMembershipThatACopiedLogKnowsToBeCommitted`.
