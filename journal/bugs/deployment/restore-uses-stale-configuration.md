# F27: a restore depended on the hosts' old configurations

**Found by** a tester of the operator's tools. The second case was found while fixing the first.

| How it showed on several hosts | Cause | Fix |
|---|---|---|
| After a shard was added, `restore` asked for `init`, and `init` for `restore` | The restore clears the published coordinators, so shard 0 fell back to a `config.json` from before the shard | The restore publishes the topology's coordinators as soon as it has created the metadata |
| A snapshot from before a shard was added and removed did not restore: "shard-1 has no active coordinator" | A shard of `config.json` counted unless the records named it as removed | Once a directory is published, a node takes only its own shard and shard 0 from its configuration |

Writing the present directory into the restored records was rejected: a repeated restore compares those records' digests, so a topology change between two attempts would have refused it.

**Cost.** None. Coordinators of 0.5.0 still have the second case, until they get their present `config.json`.

**Tests.** `StaleTopologyTest.ARestoreReachesAShardThatTheConfigurationsLack` and `ARestoreIgnoresAShardThatOnlyTheConfigurationsHave`. Both failed without the fix.
