# What the simulated histories catch

## Problem

A history that passes proves little unless a wrong server fails it. The live fault check has broken builds for that,
and the models have planted mistakes, but the simulation had been run against neither.

## What was added

A seed now selects one to three shards, and whether the store group has a spare with a timeout of 1 s. Tenants move
every few seconds. Reading the broken builds showed four kinds that no history could meet, so these were added first:

| Broken build | Addition |
|---|---|
| Metadata checksums are ignored | One etcd member omits a key |
| A server stops accepting after a failure | `Accept` fails once |
| Altered upload tokens and mixed generations are accepted | Tenants send them |
| Result bytes are not committed | The stored usage must equal that of the undeleted jobs |

A spare store was in use in 14 of 120 histories, half of which had one.

## Result

`tests/simulation/check_broken_builds.sh` applies 28 patches: the 24 of `tests/faults/patches` that change a server, and
the four simplifications that the models refute. All were detected.

| Detected by | Patches |
|---|---|
| The cluster's random histories, within the first 100 seeds | 14, among them the move without a freeze (seed 1) and the input range per shard (seed 11) |
| The random histories of a store group, and of the roster | The spare store without a copy, and the spare metadata node without a vacancy |
| Directed tests on the simulator | 12, such as a drain of over two minutes or a flipped bit in a worker's memory |

The first test for the skipped digests passed with its patch too: it read a result as a worker, which the stores refuse
anyway. It now also reads an intact object.

## Replay in another process

Once histories registered a second circuit, 2 of 16 seeds had different digests in three processes, with equal event
counts. A tenant's record has maps of circuits, whose serialized order depends on addresses and changes the size of a
compressed log segment. The record is now serialized deterministically, and gateways visit circuits in name order.
Seeds 0 to 199 then had equal digests in three processes, and seeds 0 to 999 in two.

## The models' time

The quick search of `spare_store.pml` took 109 s, and that of `spare_member.pml` 146 s on a loaded machine. CI now lets
one node at a time be faulty, which leaves 68,000 to 200,000 states, and the four searches take 23 s together.
`run.sh full` has the larger bounds.

## Long searches

| Code | Histories | Failures |
|---|---|---|
| 6bb554c | 99,450 | Three failed listings of the audit log, [since fixed](audit-log.md) |
| 7e9c723 | 62,950, on other seeds | Seed 337097, [a fault of the simulated operator](../bugs/testing/simulated-operator-misses-leader.md) |

The seeds ran in groups of 50. No safety check failed.
