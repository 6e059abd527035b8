# Removing a store group or a shard

## The problem

In b65e0cf8 a cluster could only grow, so no store's hardware could be retired except by reusing its host name. Adding a shard needed a restart of every coordinator and gateway.

## Store groups

Job records, manifests and backups are immutable, and name each object's group.

| Option | Verdict |
|---|---|
| Rewrite the references | They are inside objects whose digests are referenced in turn |
| Move the group's three slots to other machines, as spares do | The count of groups and processes never falls |
| Keep the group as a prefix inside another | Exact semantics, but every deletion "in all groups" stays doubled for ever, and the access policy, the erasure of set-aside data and range digests all parse names |
| Spread its objects over all other groups | Tombstones would go everywhere, and every lookup by name would need a rule. One successor must have the space instead, which is checked first |
| **Merge it into one successor, and keep its index as an alias** | Built |

The merge relies on one invariant, which every deletion already kept: **a tombstone in one group is valid in all.** No code deletes a name in one group while it is live in another.

The hard part is the client that has missed a step: a paused gateway, or a deposed leader.

| Design | Why it fails, or its cost |
|---|---|
| Write to both groups, read the old one, then switch | Three committed phases. And a reader can observe a write that only the old group has, from a writer that crashed, which then vanishes at the switch |
| Write to the successor as soon as the commit is known | A stale client reads the old group and misses an acknowledged write |
| A state in which writes wait until the coordinator has seen the seal | A third phase, and its own recovery |
| **Each client confirms the seal itself, once** | Two commits. The seal is a field of the membership, which stores already persist, pass to restarted peers and attach to responses for stale clients |

From the first commit on, callers of `ObjectStore` see one group, the union. So the sweeper, the archiver and backups needed no change, and a backup works during
a merge of any length. Only one that spans the first commit is refused, as for an added group. A restore writes the pages of a removed group to its successor,
also for snapshots from before the removal.

The command does the copy, because coordinators may not read results or keys. It uses a restore's transient certificate, which may now also read.
It keeps no state: a repetition skips the large objects that two of the successor's stores have.

Left open: a write that only one store took before the seal was never acknowledged, and the stores normally exchange it within a second. If that store is cut off
during both passes of the copy, and a reader observes the object between the second pass and the last commit, the object disappears again.

Group 0 cannot leave, since a coordinator with an empty etcd finds the copies of the metadata there.

## Shards

Running nodes learn coordinators from a directory in the main shard's record, which `cluster init` publishes and which overrides their configuration.

Every move leaves a stub, so a tenant's route from the main shard can pass through the shard that is to go, even if another one owns the tenant.

| Option | Verdict |
|---|---|
| A new operation that rewrites stubs | It would need its own proof against moves and losses of metadata |
| **Move the tenant to the main shard, and on** | Only the checked protocol. It costs a second move |

A shard is first marked as draining. Each shard adopts that mark with the request that lists its tenants, and then freezes no tenant toward it. So one
round of responses without a route through the shard is final, although they are not simultaneous. Stale stubs elsewhere remain; a gateway that meets one starts again
at the main shard. A name that was only reserved there is free again afterward.

The simulator found one defect, in 4 of the first 180 histories. The drained shard had deleted its tenants' records only in log segments, and no later term
came to checkpoint them, so etcd kept them for ever. A drained shard now finishes a checkpoint before it is removed.

## Results

Network namespaces, 8 tenants, 2,000 jobs a minute, a machine at load 100, one run. No job failed, and all 2,776 results were read again.

| Step | Seconds | Longest gap | p99 |
|---|---|---|---|
| Remove a store group | 3.5, of which 2 are fixed delays | 0.2 s | 0.09 s |
| Remove a shard with 4 tenants | 3.2 | 0.2 s | 0.27 s |

A larger group, with 11,959 objects and 258 MB, took 12.5 s at load 160, while the p99 of the other jobs went from 0.15 to 0.17 s (one run). That is far below the disks' rate, and was
not profiled. In the fault check, with 1.3 GB in both groups and a store refilling, a merge took 65 s. Two causes were then removed, and not measured alone: one
large key lowered the concurrency of its whole page, and the second pass sent every small object again. It now copies only if a hash of the names has changed.

Without the wait for the seal and the repetition of a scan, two of `SuccessionTest`'s six cases fail. Without the stores' refusal and the check for conflicts, three others do.

| Check | Result |
|---|---|
| 980 simulated histories in which a group and a shard leave during random faults, with the command abandoned at random | No violation |
| The fault check's `shrink_cluster`, followed by the restore of an earlier backup, on three clusters with 68,356 jobs. One had 75 faults, and etcd 3.5.16 | Every promise kept. These ran before the stores' in-sync set was added; the histories ran with it |

A shard's tenants move one at a time, and each move restarts two shards' open jobs. In the fault check, at load 150, draining one took 33 s.
