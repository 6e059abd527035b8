# A leader that cannot do its job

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
