# Zones

## The problem

`configure` kept two replicas off one host, but knew nothing of racks or sites. Two stores of a group in one rack made its loss an outage, and
nothing said so. In an operator's stress test of b65e0cf8 with a placement by hand, losing a zone with both leaders failed no job and left a gap of 4.2 s (six runs).

## Placement

| Option | Verdict |
|---|---|
| Only report the losses that a topology survives | A warning in a script's output is never read. Kept for what cannot be changed: nodes that hold data, two sites, a single gateway |
| **Choose the groups of stores without `store_group`, and refuse a placement that the zones could improve** | Built |
| Also choose voters and the coordinators' shards | Four coordinators without `shard` already mean one shard, and the count of voters is a decision about latency. They are checked instead |

Groups are filled from the zone with the fewest members, and then with the most stores left. Without the second rule, `abcabcddd` ends with the group `ddd`.
Zones that have only gateways and workers do not count toward the possible spread, since they may be unable to hold data.

## Spares

A spare in zone a that replaces the store of a lost zone b leaves the group at a, a, c. That helps while b is down, but after b's return nothing moves the slot
back, and the loss of a then stops the group although `configure` said otherwise.

| Option | Verdict |
|---|---|
| Take any slot, and hand it back when the old holder returns | A second full copy, and a voluntary replacement that neither protocol's model covers |
| **A spare never gives its zone a new majority** | One rule for stores and voters (`KeepsZoneSpread`). The price is a spare per zone |

## The gap after a zone's loss

15 nodes in network namespaces, 2,000 jobs a minute, on a machine at load 80 to 120. The lost zone always had both the coordinators' and etcd's leader,
and was powered off behind a downed link. Four losses: no failed job, and gaps of 2.5, 3.4, 2.7 and 2.5 s. Its return left at most 0.3 s.

| Phase | Seconds |
|---|---|
| etcd elects a leader | 0.5 to 1.0 |
| A standby sees no progress, counted only from then | 1.5 |
| Workers and gateways attach | 0.2 to 0.3 |
| Clients repeat their calls | 0.3 to 0.7 |
