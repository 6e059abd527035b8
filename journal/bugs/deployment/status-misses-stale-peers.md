# `cluster status` did not name every node that needs a restart for a spare

**Found by** a tester of the operator's tools, twice.

| How it showed | Cause | Fix |
|---|---|---|
| After added metadata spares had replaced all three members, one stopped store stopped its group | A store calls only the metadata nodes of its `config.json`, but only metadata nodes and coordinators were named | `status` also names the stores, and `cluster up` restarts them one at a time |
| A decommissioned group's machines returned as a new group, whose spare never took over | Only the peers' names were compared | A node also reports each peer's address, group and shard |

The operator must still restart the named nodes. Publishing spares to running nodes, like the shards' coordinators, would need the stores to learn the metadata nodes from something other than the metadata, and was not attempted.

**Cost.** Adding a metadata spare now restarts every store. The further entries of `configured_peer_names` are ignored by 0.5.0, whose own nodes are still compared by name.

**Tests.** `AddedPeersTest.TheStatusNamesTheStoresThatLackAMetadataSpare` and `TheStatusNamesASpareThatHasChangedUnderItsName`. Both failed without the fix.
