# An old copy of the cluster directory could not follow a decommissioning

**Found by** [the random sequences of procedures](../../decisions/procedure-sequences.md), and by trying the neighbors of the failed sequence.

**How it showed.** On several hosts, the operator returns to a copy of the cluster directory, as the manual describes.

| After the copy | Symptom | Cause |
|---|---|---|
| A shard was decommissioned | `configure` refused the topology without it, and named `cluster decommission`. That failed for good, because it could not read the ledgers of the removed coordinators. `init` waited for them too | The command could not tell a finished decommissioning from one that was interrupted between its commit and the handover of the coordinators' disks |
| A store group was added and decommissioned, and another added | `configure` said "store group 2 has 0 stores, but needs 3", also with `store_group_successors` in the file | It replaced that field by the directory's own |

**Fix.** A decommissioning marks the shard in `DIR/draining-shards/` before the commit, and only a directory with that mark requires the handover. Without it, the command tries the handover, and continues without it if any of the shard's coordinators is down. It then saves nothing, even from a reachable one.
That is safe, because the other coordinators got the ledgers at the first handover, and a snapshot from before the removal lists the removed logs, so its restore sees that they are missing and requires new keys.

`configure` takes the file's successors for the groups that the directory does not know, and its error names the field.

A tester of the operator's tools found that a copy of the directory from after an interrupted decommissioning has the mark, and so waits for coordinators that another copy has since removed. It cannot tell that from
coordinators that are only down, so the error now names `DIR/draining-shards/SHARD` for the operator to remove. No test covers that message.

**Cost.** One more call to the shards for each decommissioning of a shard. If a decommissioning is interrupted after its commit, the directory is then lost, and the shard's coordinators are down, their ledgers are not read.

**Tests.** `test_old_cluster_directory_learns_of_removed_shards_and_store_groups` and `ClusterDirectoryTest.AnOldCopyLearnsTheSuccessorsOnlyOfLaterGroups`. The commands of each bug failed without its fix; the two tests were written afterward.
