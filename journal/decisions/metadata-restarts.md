# Restarting etcd members whose disks may be old

## Problem

In our earlier experiments stock etcd lost a confirmed write 5 times out of 5 when a member came back
with an old or empty disk. A protocol that treats every start as a possible rollback lost none, but
one script drove all three members. Here three supervisors must agree, while they crash and are cut
off, without a second consensus protocol.

## Options

| Option | Outcome |
|---|---|
| One supervisor sends "prepare" and "start" | Rejected on paper: a delayed "start" needs fencing, and a third round to prove that all were stopped at once |
| Always restart from the best log with `--force-new-cluster` | Rejected on paper: every power cut would pass through a single copy and two snapshot transfers |
| Supervisors only read each other's state | Built |

A stopped member publishes its log position with a random token, which it never uses again once its
disk or etcd has changed. Two reads with equal tokens prove that all three were stopped at one
moment. The plan is a pure function of the three states, so no message can be late.

The earlier protocol started the best member to read its membership. Reading it from the log and the
snapshot removes that step, and shows what it hid: the election uses the *committed* membership and
later commits use the *last* one, so a partner must be a voter in both.

A rejoin leaves two voters for a moment, and the rejoining member erases its disk. If one of the two
then loses its disk, that is still only one bad disk, but the earlier protocol refused. Now the
remaining voter restarts alone. `--force-new-cluster` drops entries beyond the stored commit index,
which had lost the last write 8 times out of 8, so the supervisor first appends a record that commits
the whole log. The lone voter runs with `--max-txn-ops=1`, which refuses every cell transaction until
a second copy exists. The operator's override uses the same path.

## What went wrong

- A member whose partner had crashed waited for its stall timeout, which doubles. With a damaged
  database under an intact log, recovery took 88 s. A member now stops as soon as its partner's token
  is no longer the one in the plan: 6.7 s. The random crash test fell from 40 s to 21 s (one run each).
- The partition test, on network namespaces with host names, took 103 and 107 s. The supervisors were
  suspected, but every new gRPC channel waited 3 s in its c-ares resolver for a DNS server, although
  /etc/hosts had the name. With the system resolver the test takes 15 s.
- `cluster down` took 3 to 4 s, and a coordinator resigned up to 2 s late: stopping the metrics server
  waits for its polling interval. It now ends with the process.

## Measurements

`build/bin/metadata_benchmark` on a shared machine, after 30 s of 20,000 mutations a second, with a
130 MB database. Time until all three members serve, in three runs: 6.6, 3.0 and 2.7 s after killing
one; 21.7, 9.6 and 10.0 s after killing all. The slow first run was not explained. A nearly empty
cluster of 14 nodes starts in 0.8 s and restarts in 1.2 s.

The random crash test (`KEYLEASE_FAULT_ROUNDS` of 12, 13 and 14) ran 39 rounds under a writer. Each
round kills members five times, during rejoins too, and rolls back or empties one disk. No write was
lost, the writer kept its session, and no round needed the override.

Not tested: real power loss, and recovery from etcd's `CORRUPT` and `NOSPACE` alarms.

## The response to each failure

| Failure | Effect | Action |
|---|---|---|
| Gateway, worker | Clients use another gateway; tasks run elsewhere | Start it |
| Active coordinator | A standby takes over after 1.5 s without progress | Start it |
| The active coordinator is cut off from all gateways, most workers or a store group | It gives way within 5 s if a standby reaches them. Otherwise it reports what it lacks | Repair the network |
| One store of a group, also with an old or empty disk | None | Start it |
| A store is `degraded`: its disk is full, or it lacks objects | Inputs, keys and results go to other groups, if there are any | Delete results or add a group. Do not erase another store of its group meanwhile |
| One metadata node, also with an old, empty or damaged disk | Writes pause during an election if it led etcd. It discards its data and copies the others' | Start it |
| Two or three metadata nodes, or the whole cluster | No job is accepted or acknowledged | Start **all three**. They compare logs and resume from the most recent |
| One metadata node is down and another restarts | The same: the restarted node cannot exclude that its disk is old | Start the third, unless a spare has replaced it. If its machine is lost, start it elsewhere with an empty disk, or use the override |
| Two metadata disks are lost | The nodes wait: `only 1 of 3 voters have a usable log` | Use the override |
| Three metadata disks are lost | The nodes wait; they never create a cluster by themselves | Restore one data directory and use the override, or restore all three. Without a backup, remove `DIR/initialized` and run `cluster init DIR` |
| Flipped bits in a metadata node's database | None. Coordinators read an intact copy. The node logs `member_damaged` and copies the others' data | None. Replace the disk if it recurs |
| etcd raises an alarm, as for its quota | Writes pause until the nodes have freed space | None |
