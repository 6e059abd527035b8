# Leases of replaced versions use the key quota, and are lost in a failover (K47, K52)

**Found by** a review of the journal. Both follow from the [leases](../client/scorer-stops-after-rotation.md#leases) that let a scorer survive a rotation.

| ID | How it shows | Cause |
|---|---|---|
| K47 | A scorer with a `submit` certificate keeps the keys of a replaced version in each new generation. An administrator's `keys extend` then gets `LIMIT_EXCEEDED` | Only a rotation puts the required keys first. The leased ones count toward the quota afterward |
| K52 | Such a scorer gets `MISSING_KEY` after a rotation within 10 s of a failover or a tenant's move, or beside eight other leased versions | Leases are only in the coordinator's memory, and a rotation lists eight |

**Open.** No fix was tried, so G5 keeps its exception for replaced versions.

**Tests.** The first two of `test_known_client_issues.py` expect the failures.
