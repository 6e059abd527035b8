# An independent check of the promises of 0.5.0

[The fault check](fault-check.md) has grown with the servers, and their authors have changed it. So a tester that wrote none of the code listed the promises
again, and wrote a second recorder and checker from the manual. They share no code with `tests/faults`, and are not part of the project.

## Method

| Part | Method |
|---|---|
| Cluster | 13 to 18 nodes from `cluster configure`, each with its own network namespace and tmpfs. Three workers of one thread, with 110 to 200 MB of keys and 60 or 100 MB of workspace, so that keys and checks are evicted |
| Circuits | A matrix product, a logistic model, a traced score with Chebyshev digits, a cohort's sum and an XGBoost model, at secure parameters. Expected values come from NumPy and XGBoost |
| Calls | Four tenants, through Python and the command line: waiting and non-waiting jobs, bursts that merge, racing idempotency keys, two payloads under one job identifier, late and repeated batch files, cancellations, deletions, listings, and concurrent and immediate regenerations. An operator revokes certificates, moves, deletes and creates tenants, and makes backups |
| Faults | Four at once, on a store, a metadata node, a coordinator, and a gateway or worker: kills, pauses, full, partial and one-way cuts, and full disks; for the first three also old and empty ones. Flipped bits in a store. Halfway, a rolling restart, a kill of every node and, in the last three runs, the loss of two zones in turn |
| Two full stores | One restarts while full, with its own or an old disk. The third then stops, a listing and a backup run, and the third returns, in some cases empty |
| End | Every job is read three times: after the load, after a restore of the last backup under load, and after undoing that restore |
| Rules | P1 to P5, G1 to G5, G7 and G9 to G11. P3 searches disks and logs for the secrets' seeds, and must find them in the homes. P5 samples the workers' gauges each second |

The checker reported each of 19 violations that were planted in a recorded history, with at least one for every rule but G7. No broken build was run against it.

## Runs

All shared 32 cores with other tests, at load averages of 50 to 640, so the rates were low and the times say little.

| Code | Cluster | Accepted jobs | Faults | Correct decryptions | Merged jobs | Results required after the restore |
|---|---|---|---|---|---|---|
| 984288ae | One group | 1,193 | 63 | 2,505 | 0 | 364 |
| 27f15dd6 | Two groups and two shards | 2,963 | 107 | 5,978 | 0 | 978 |
| 27f15dd6 | One group | 4,911 | 97 | 9,763 | 919 | 1,609 |
| 27f15dd6 | Two runs that restore a backup made beside two full stores and a stopped one | 2,769 | 3 | 5,305 | 518 | 731 |
| bbe32102 | One group | 4,634 | 111 | 9,003 | 1,093 | 1,475 |
| bbe32102 | Five metadata nodes | 6,959 | 97 | 13,789 | 1,596 | 2,136 |
| **5fb48765** | One group, for 10 minutes | 7,358 | 183 | 14,353 | 1,483 | 2,370 |
| **5fb48765** | Two groups and two shards | 4,180 | 97 | 7,989 | 637 | 1,254 |
| Total | | 34,967 | 758 | 68,685 | 6,246 | 10,917 |

5fb48765 has the servers of the release. No run had a wrong answer, a loss, a leak or a node that ended by itself. The first two merged nothing, and later ones have larger bursts, larger key budgets and a further circuit that merges.
Apart from two full stores and the kill of every node, the longest time without a result of `run` was 9.4 s, except for 24 and 28 s in the run of 10 minutes.
Those had six or more overlapping faults at a load average near 500, and no call failed in them. Their causes were not isolated.

## What the checker reported

| Report | Cause |
|---|---|
| A secret on the servers, in a trial run | The search included the digest of the parameters, which is public and follows the seed in its file. The seeds alone occur in no run |
| Keys above the budget | A new rule added the victim cache to the keys. That cache holds constants and checks, also in the catalog's share. The keys never exceeded their budget, nor all four gauges both budgets |
| `DISK_FULL` for submissions, regenerations and some accepted jobs | Two stores were full, which the checker now verifies for each. One submission was refused 7 s after they had space again, while the third was full. The leader had been partly cut off, and presumably still had a store's earlier report |
| `UNAVAILABLE` for backups | A tenant moved meanwhile, or the only store with space stopped: once beside an old disk, and once during the backup. The next backup succeeded |
| `UNAVAILABLE` for 27 calls, at 5fb48765 | The check stopped a store for 26 s while another was still catching up from an old disk, which the assumptions exclude |
| A failed job that no call had returned, at 5fb48765 | An immediate regeneration failed the job of a waiting `run` with an idempotency key. The call replaced it, and returned only the second job. The coordinator's log confirms that, and the checker now allows it |

## The manual's procedures

These were followed as written, on 18 nodes, and every result was read after each: revoking a store, metadata node, gateway and coordinator; a restore and undoing it; a lost cluster directory with and without a copy;
the override; the loss of all metadata disks; removing a worker, a store group and a shard; changing to five metadata nodes; and replacing the authority. A backup repaired a flipped bit and a missing file, and
reported the loss after all stores had returned to old disks.

- **A lost directory without a copy stopped the cluster** if a node had ever been revoked. The step said to copy the new files, which left the former authority's `revoked.pem`. No node then served, and their logs
  named no cause. The step now says to replace the files, which works. A node still does not report a list of another authority.
- Undoing a restore forgets the tenants that were created after it. The procedure now repeats `tenant create`.

## Not covered

- G6, G8, studies, wards, targets, the catalog, SEAL, spares, and the C++ and asyncio clients.
- Faults in memory or in a running task, so the linear check ran but never had a fault to detect. Secrets in the servers' memory, and a deleted tenant's bytes on disks.
- Wrong clocks, slow links, and a real power loss: a tmpfs loses no unsynchronized write.
- An upgrade between releases, since the rolling restart used one build. A decommissioning under load.
- Overload, and times of takeover.
