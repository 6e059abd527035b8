# HANG-12: a leader on a slow link is never replaced

**Found by** the [fault measurements](../../decisions/leader-handover.md#within-three-seconds).

**How it shows.** With the leading coordinator's link at 2 Mbit/s, 128 small jobs take 9 to 13 s instead of 0.2 s. It
still leads after 20 s, beside a standby with a fast link.

**Cause.** A standby requests a handover only if it reaches more than the leader does
(`src/coordinator/reachability.cc`). The slow leader still reaches every role and keeps committing. Inputs and results
of up to 32 KiB cross its link.

**Fix.** Each coordinator of a shard with a standby has a store echo 64 KiB once a second, in turn with three stores. The
leader publishes the least delay of its last four requests, and its rate of sending. A standby requests a handover if
that delay is at least 150 ms and four times its own longest, unless it lacks a store group or the scheduler.

Two rules keep an overload from moving the lead:

- The delay is counted in ticks of a timer, so time in which the loop was busy or paused does not count.
- Traffic that fills the leader's link would fill an equal one. So the standby's echoes must show four times the rate
  that the leader sends. A rate limit that permits bursts can deceive it once. After it has led, it uses the rate that it
  achieved instead, for 10 minutes or until its link proves slow without load.

**Rejected.** Timing the existing small store probes would see a slow link only while its queue is full.

**Cost.** 64 KiB a second in each direction per coordinator.

**Test.** `SlowLinkTest`, `HandoverPolicyTest` and `test_standby_replaces_a_leader_on_a_slow_link`.

## Regression: a handover to a standby that is cut off

**Found by** an independent test of this fix (promise G7).

**How it showed.** With the leader at 2 Mbit/s and the standby cut off from the gateways, the lead alternated without
end. Each outage was longer than the last. In the simulator, 300 s had 13 handovers.

**Cause.** The standby requested the lead for its link, and the old leader requested it back for its gateways, after a
hold-down that doubles to 60 s. Gateways and workers connect to a standby only while they lack a leader, so it cannot
see such a cut.

**Fix.** A coordinator that gives way with a fast link keeps the reachability that it last published. For 10 minutes, it
does not request the lead for its link from a leader that has gateways, workers or shards that it lacked. That exceeds
the period in which the hold-down grows. Nor does it while its generation log hangs, which had the same effect.

**Cost.** While both faults last, two handovers every 10 minutes: one pause of 3.6 s in the tester's run of 4 minutes.
After the cut ends, the slow leader can stay for up to 10 minutes.

**Test.** The three `SlowLinkTest.AStandby...` tests for gateways, workers and the generation log.

## A link that is slow only toward gateways or workers

**Found by** the author of the first fix, which measured only the link to the stores.

**How it showed.** With 2 Mbit/s from the leader to the gateway and the worker, 128 small jobs took 10 s, and it still
led after 180 s.

**Fix** (`src/coordinator/link_comparison.cc`). Every 4 s, the leader asks up to three gateways and three workers to have
each coordinator of the shard echo 64 KiB, concurrently. It publishes a standby as faster if most selected peers of one
role find so in three consecutive reports, by the limits above. These rules keep the lead from alternating:

| Case | Rule |
|---|---|
| A peer is itself slow | It measures both coordinators at once, so it favors neither |
| The leader's or the peer's loop is busy | The peer counts ticks and subtracts the leader's loop lag. No report counts against an overloaded leader |
| Each coordinator is slow toward other workers | Both select the same peers, by a hash of the name, so at most one has a majority |
| The standby is slow toward the other role or the stores, or cut off from it | It does not request the lead |
| Load fills the leader's link | The standby needs four times the leader's peak rate of the last 16 s. After it has led, it uses the rate that it achieved |

Live, with batches of 128 small jobs, one run each:

| Fault | Duration | Handovers |
|---|---|---|
| The leader sends 2 Mbit/s to the gateway and the worker | 70 s | 1, within 13 s. A batch then takes about 1 s instead of 9.8 s |
| Both coordinators do | 120 s | 0 |
| Both send 8 Mbit/s, with bursts of 200 kB | 180 s | 1, because an idle link with such bursts looks fast |
| The gateway has 4 Mbit/s | 120 s | 0 |
| The worker has 2 Mbit/s | 160 s | 0 |
| The leader has 3.5% of a core, at 30,000 jobs a minute instead of batches | 60 s | 0 |

**Rejected** without a prototype. Probes from the standby would need the peers' addresses, and connections in a new
direction. Probes from every worker would cost 16 MB/s with 1,000 workers. An echo inside the leader's message stream
would wait behind the jobs, and so take a backlog for a slow link.

**Cost.** Up to 96 KiB a second in each direction per coordinator, and one more connection from each selected peer. A
slow link to a minority of the selected peers, or to one of two gateways, causes no handover. Under a load that fills
equal links whose rate limit permits bursts, each coordinator can take the lead once in 10 minutes.

**Test.** `ALeaderWithASlowLinkToGatewaysAndWorkersGivesWay` and the `SlowLinkTest` cases after it,
`TrafficThatWouldSaturateTheStandbysLinkToPeersKeepsTheLeader`, and `python/tests/test_slow_peer_links.py`.

## The cases without a handover

These were checked against G7 and the promised takeover, and left as they are. The fault check sets the only time limit: new jobs succeed within
60 s, which they do under a leader at 2 Mbit/s.

| Case | Why no promise is broken |
|---|---|
| A slow path to a minority of the peers | No node is slow or cut off. Live, with 2 Mbit/s to one of three workers, 128 jobs took 0.4 to 1.2 s, as without a fault. To one of two gateways, they took 2.3 to 4.2 s instead of 0.9 s. None failed |
| A slow leader stays for up to 10 minutes after an attempt that failed, or that looked like saturation | 128 jobs take 5 to 13 s meanwhile, and the standby then takes over without an operator |

## Late wake-ups hid a slow link

**Found by** a full CI run at a load average of 200: `test_slow_peer_links.py` saw no handover in 180 s. That run kept no node's log, so the cause below comes from reproductions.

**Cause.** An echo at 2 Mbit/s takes 270 ms, and 150 ms must count as the network's. The peer counted 10 ms per tick of its timer, and subtracted every delay of the leader's
timer. On a loaded machine each wake-up is late, although the loop is idle, so an average of 4 ms sufficed to hide the link. With the cluster on two or four cores beside 28 to 56 busy processes, such echoes
often counted as 97 to 148 ms. Those runs still passed, once three echoes in a row exceeded the limit.

**Wrong guesses:** the coordinator's I/O threads and spaced wake-ups, and the overlapping reads of etcd. The standby's own round trips were short enough in those runs.

**Fix.** `WaitTimer` and the leader's total lag ignore the first 10 ms of each delay. A message waits for only a few wake-ups, so a loop that is really busy can add only a few times that.

Live, on four cores beside 36 busy processes, the handover came 82, 106 and 52 s after the first term's start without the fix, and 36, 71 and 30 s in concurrent runs with it.
That includes the tenant's set-up. No reproduction ran to the test's limit.

**Limit.** A leader whose timers are 20 ms late on average counts as overloaded, and no report counts against it. Three runs at the lowest priorities, at a load average of 300, were in that state.

**Test.** `SlowLinkTest.LateWakeUpsDoNotHideASlowLinkToWorkers`.
