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

## A machine that is cut off

On separate machines under load, silent cuts of the machine with the leading coordinator and a metadata node left gaps of 2.4, 2.4, 3.0 and 4.4 s. In network namespaces at light load, 32 such cuts left 1.9 to 2.9 s, with the new
term after 1.5 to 1.9 s. With a backlog it began after up to 2.4 s. The simulated etcd had outages, but no member that stayed silent afterward. With one, it showed these waits in series:

| Wait | Now |
|---|---|
| A standby read from one member at a time. After 0.8 s on a member without a leader, it could spend 0.8 s on the lost one | The next member is tried after 0.2 s, beside the first. A read that suddenly takes 0.4 s starts the probe of the leader |
| A leader's attempts grew from 0.4 to 1.35 s during one election, and the longest could go to the lost member. **A standby then deposed the healthy leader** | They grow only from the third timeout |
| After a slow transaction, the next request went to the member of its last attempt, which could be the lost one | It goes to the member that responded. Found by reading |
| A takeover fails the calls of all gateways, so a client ranked the silent one first, as the least loaded | A failed gateway whose probe is late ranks last. Found by reading |

| Simulated, with an election of 0.5 to 1.7 s | Before | After |
|---|---|---|
| Both leaders lost: the slowest job of each of 120 histories, mean and worst | 2.41 and 3.44 s | 2.08 and 2.93 s |
| Those above 3 s | 26 | 0 |
| Only etcd's leader lost: the worst of 40 | 3.34 s | 2.81 s |
| Needless takeovers in 160 such losses | 17 | 0 |

The changes were not measured one by one. No timeout was shortened, and the compare-and-swap alone still decides who leads.

In namespaces at 6,000 jobs a minute, 18 of 20 cuts then left 1.8 to 2.3 s. **The other two left 3.3 s, which misses the target.** Each was the first cut of its cluster, while 13 test processes ran on the same machine.
Twenty earlier cuts without the changes had left 1.9 to 2.9 s, under another load. So real processes have not shown the gain.

**What remains.** The takeover timeout is 1.5 s, gateways and workers probe for a new leader every 0.4 s, and clients send the payloads of all waiting calls again. Starved of CPU time, at a load of 115 to 180 on 32 cores and with a
backlog, the first result still came up to 3 s after the new term, and 4 of 9 gaps were 3.3 to 4.9 s.
