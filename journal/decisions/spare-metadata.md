# Spare metadata nodes

## Problem

A restarted member must compare its log with both others, or rejoin their quorum. So after one machine was lost, any
restart of another stopped the cluster until an operator acted.

## Options

`tests/models/spare_member.pml` refutes every row but the last.

| Option | Counterexample |
|---|---|
| The spare runs the ordinary rejoin for the lost member | It and a restarted node each remove a member, and one voter confirms writes. Or there are four voters |
| Claim a slot without checking that the other two have voters; record the learner without comparing the claim | Writes are confirmed on one disk |
| Change the names at the claim; wait for one survivor to store them; serve before storing them | A restart compares the wrong three logs, and loses a write |
| Restart with any three nodes, or although only an evicted voter has the newest log | A write is lost |
| **A roster in etcd with one vacant slot, and the names in a file on each node** | None in 4.8 million states, with one replacement and unbounded restarts |

Every rejoin uses the roster, with or without a spare. Otherwise a spare that is added later would meet nodes that
ignore the vacancy.

## Added while building it

The first three are for progress, and are in the model.

- A node adopts later names from a peer, also without a quorum. A node with an empty disk would otherwise wait for the lost one.
- A sole voter ends the old cluster's vacancy, which could name a node that cannot join first.
- A node that finds its own abandoned learner beside a sole voter removes it directly. The first design stopped the sole
  voter instead, which needs all three nodes and would undo an operator's override.
- The override raises the names' epoch by 1,000, so that no node brings back names that it has lost.

A repeated live test hung once. The spare had stored its own name, and still showed its last status as a spare, so for
0.4 s it passed for a serving member. The test then killed one of the only two voters, as an operator's rolling restart
would have. A node that holds a slot now serves only while its etcd has a quorum.

The model has no uncommitted Raft entries. The simulator runs the roster's real code against a model of etcd's
membership; the supervisor around it runs only in the live tests.
