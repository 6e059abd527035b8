# A leader that cannot do its job

The rules for a handover below were replaced by the [leader choice](leader-choice.md).

## Problem

The election looked only at etcd. A leader that reached etcd but no gateway, no worker or no store kept the
lead beside a healthy standby, and no job ran for as long as that lasted.

## Options

| Option | Why not, or why |
|---|---|
| The leader resigns when it lacks a role | It cannot tell a cut link from stopped nodes. With the workers stopped, the lead would alternate for ever, and each change restarts all uploads |
| The standby takes over by its own compare-and-swap | It races with the leader's transactions, which come every few milliseconds under load |
| **The leader publishes what it reaches; a standby that reaches more requests a handover** | Chosen |

The evidence costs nothing: a gateway or a worker connects to a standby only while it cannot reach the leader.
Both coordinators probe the store groups. The request is a key of its own, which the leader reads in each
transaction, in place of a read that was there only to exceed a sole voter's limit.

## What the simulation found

The first rule counted every connection of the last 2.5 s. One worker was cut from the leader, and then all
workers stopped: the leader had none, the standby remembered one, and the lead moved for nothing. The
evidence must now be renewed after the difference appears. By the same reasoning, sequential store probes
could make one coordinator notice a common outage or recovery 2 s before the other, so probes overlap.

In simulation the standby leads within 4 s of a cut from the gateways or the workers, and within 5 s of one
from the stores. Two coordinators that each lack something alternate, at intervals that grow to 60 s.

## Within three seconds

A live run at 6,000 jobs a minute had a p99 of 8.6 s after the leader was cut from etcd, 3.4 and 3.5 s after cuts from
the gateways and the workers, and 4.2 s while the disk of etcd's leader took 400 ms to synchronize.

| Cause | Change | Slowest simulated job, before and after |
|---|---|---|
| The standby led after 1.5 s, but the old leader kept sending heartbeats until its commit timed out | The new leader announces its epoch to the shard's other coordinators | 8.5 s; under 3 s |
| The standby waited 1.2 s, in case the connections came from peers that had just started | Such a peer connects once. One that has kept connecting for 0.3 s counts at once | 3.6 s; under 3 s |
| etcd's leader responds only after its own disk has the write | Each supervisor times a small synchronization. A leader above 150 ms and 8 times a peer's hands over | Not simulated |

One live run afterwards, on a machine with a load of 100 on 32 cores, had p99 2.9 s (etcd), 3.2 s (gateways), 3.0 s
(workers) and 1.0 s (slow disk). Its interval without a fault had 5.5 s, so these are upper bounds at best.

**Not solved:** a leader whose link carries 2 Mbit/s still gives 7.1 s. It keeps committing, and whatever it publishes
or is told crosses the same queue. A standby could act on a slow sequence alone, but an overloaded leader looks the same.

A leader that stops its heartbeats while a commit stalls would also release its peers, but during an etcd election it
would make 1,000 workers probe the standby for nothing. Probing earlier or more often has the same cost.
