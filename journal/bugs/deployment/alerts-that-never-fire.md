# No alert fires for a shard without a leader, or for a burst of corruption (F80)

**Found by** a tester of the dependencies, with a real Prometheus.

| How it shows | Cause | Proposed rule |
|---|---|---|
| Both coordinators of one of two shards are lost, and only warnings follow | `absent(keylease_coordinator_leader == 1)` is false while any shard has a leader, and the gauge has no shard label | Label the gauge, and test each rule with several shards |
| A store repairs 20 objects in one scrub, and `KeyleaseRepeatedCorruption` stays inactive | `increase` measures from the first sample, and the counter is absent until its first event | Register every counter of a rule at the start |

**Open.** No fix was tried.

**Tests.** The first two of `test_known_operator_issues.py` expect the failures. The first evaluates the rules on a cluster's metrics. The second checks only that the counter exists.
