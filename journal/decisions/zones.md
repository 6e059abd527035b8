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

The standby ignored the time without etcd, since a healthy leader cannot commit then either.

| Option | Verdict |
|---|---|
| A shorter timeout for all | More takeovers from leaders that are only slow |
| Keep etcd's leader out of the zone of the shard's | Needs a second placement loop, and fails with several shards. Not built |
| **After a failed read of etcd, probe the leader. If it is silent for 0.6 s, and then misses one heartbeat, the outage counts** | Built |

The first version forgot the probe when the record had changed. Under load it nearly always has, by the leader's last commit before the outage: 7 of 24 simulated
histories with an election of 1.5 s still delayed a job by 3.5 to 3.7 s. All 24 now stay within 3 s.

Six further losses, at load 130 to 140: gaps of 1.9, 2.0, 3.0, 1.8, 1.8 and 3.1 s, and no failed job. The runs were not interleaved with the first four, and another process
was exhausting the machine's memory; two other clusters had gaps of 2.4 and 2.7 s without any fault at about that time.
