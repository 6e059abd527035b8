# F30: one topology file gave other store groups, and a removed shard was published again

**Found by** a tester of the operator's tools.

## Store groups

**How it showed.** Stores had a zone and no `store_group`, and two groups were added after the first. With a new DIR, or one without `initialized`, `configure` exchanged two stores. They exited at their start, and a restore was refused.

**Cause.** Earlier assignments counted only while DIR was initialized, and each group depended on all unassigned stores.

**Fix.** A DIR that has ever been initialized keeps its assignments. Other stores are assigned by the shortest prefix of the file that can be spread over the zones independently of the rest, so a file that grew by one group at a time keeps its groups.

**What no function of the file can do.** Stores in the zones `abcddefgh` can have been added as `abc` and `ddefgh`, or as `abcdde` and `fgh`, and no grouping fits both. A seeded test refuted my belief that prefixes suffice for any appended stores. A new DIR cannot ask the stores either, since they do not trust its authority yet.
So `configure` compares its result with that of the file alone, and names the stores whose `store_group` the file needs. A store in the wrong group now names the right one.

| Rejected | Why |
|---|---|
| Write the groups into the operator's file | It may be generated or read-only |
| Refuse a file that does not determine the groups | Procedures that worked with 0.5.0 would fail |

**Cost.** A cluster that 0.5.0 configured with several groups at once can get that warning, so the changelog has an upgrade step.

**Tests.** `ZonesTest.AFileThatGrewGroupByGroupGivesTheSameGroupsInANewDirectory` and `StoresKeepTheirGroupInADirectoryThatWasInitialized`. Both failed without the fix. The first version of the former passed, because it never registered the added groups. `NamesTheStoresWhoseGroupTheFileDoesNotDetermine` covers the warning.

## The shard

**How it showed.** `cluster up` overlapped `cluster decommission --shard`. Both succeeded, and every backup then failed with "shard-1 has no active coordinator".

**Cause.** The removal was committed without DIR's lock, whose holder then published the old topology.

**Fix.** The call that commits the removal and the edit of the topology share one exclusive lock. The tenants still move without it. After a kill between the two, the coordinators are still in the topology, so publishing them is right.

**Cost.** A decommissioning waits for a running `init` or `up` before it starts, instead of at its end.

**Test.** `StaleTopologyTest.AShardIsNotRemovedWhileACommandUsesTheTopology`, which failed without the fix.
