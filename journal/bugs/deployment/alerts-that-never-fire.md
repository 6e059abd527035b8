# No alert fires for a shard without a leader, or for a burst of corruption (F80)

**Found by** a tester of the dependencies, with a real Prometheus.

| How it showed | Cause | Fix |
|---|---|---|
| Both coordinators of one of two shards were lost, and only warnings followed | `absent(keylease_coordinator_leader == 1)` is false while any shard has a leader | Each gateway exports `gateway_shard_unavailable`, and an alert fires if all report it |
| A store repaired 20 objects in one scrub, and `KeyleaseRepeatedCorruption` stayed inactive | `increase` measures from the first sample, and a counter was absent until its first event | A counter that did not exist a day ago counts whole, and a worker's subjects add up. A store also exports its counter from the start |
| By reading, refusals raised no alert before the first accepted job | The same | A missing counter of accepted jobs counts as zero |

**Rejected.** A shard label on the coordinators' gauge: a shard whose coordinators are all down has no series, and a rule that remembers series would also fire for a decommissioned shard.
Registering the counters is not enough by itself, because a scrub can precede the first scrape.

**Cost.** For its first day, a new Prometheus alerts on a node's earlier corruption.

**Tests.** Two new cases of `alerts_test.yml`, with three shards and with counters that start at a burst, failed with the old rules. Two former expected failures use a real cluster's metrics.

## Every rule

Seven of the 15 rules had no test, and only one was tested on a cluster's own series. `test_each_alert_fires_on_the_series_of_a_cluster_with_two_shards` now scrapes such a cluster, changes the series of one role or of the second shard's leader,
and requires no alert before and exactly the expected one after. A counter that the scrape lacks starts at its first event. Another test fails for a rule without such a case.

All rules passed. By reading, one gap remained: a restarted worker has no counter until its next corruption, so `increase` subtracted the previous process's count, and three events after two earlier ones counted as one.
An absent counter of a node that responds now counts as 0. A new case of `alerts_test.yml` failed without that. The subquery has steps of 10 minutes, because those of one minute exceeded promtool's limit of samples,
so a burst within the first step after a restart can still be undercounted.

These tests were skipped unless the linters had extracted promtool before pytest started. `make python-environment` now does that.
