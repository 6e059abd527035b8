# When a restart may omit an unreadable metadata log

## Problem

Three nodes compare all three logs, because one disk may be old. A log whose reads fail may be the last one with a confirmed write. Counting it as lost after 30 s
[can lose jobs](../bugs/metadata/unreadable-log-beside-old-disk.md). Waiting for it keeps the cluster down beside one dead disk, which the fault check forbids.

## Options

| Option | Outcome |
|---|---|
| A longer timeout, or a list of the errors that mean damage | It only needs a longer fault beside an old disk. Spin: `TIMEOUT_COUNTS_AS_EMPTY` |
| Always wait | Safe, but a disk that died last week then stops the cluster at the next restart of another node |
| Restart if the two readable logs are equal | Refuted on paper. The old disk may be from the moment at which the third node stopped |
| Remove the failed member, and trust two logs that list only each other | Refuted on paper. a becomes a sole voter, b joins it, and a is rolled back while c is down |
| Restart, and keep the unreadable log aside | The jobs are still `NOT_FOUND`, and two histories cannot be merged |
| Read around a bad sector, to bound the log's last entry | Not built. It needs a parser that resynchronizes, and still waits if that log is the most recent |
| **The failing node commits an empty transaction through a peer** | Built. It needs a quorum after the failure |

The node's etcd is stopped, so a majority without it has that entry and every earlier one. One old disk among those still leaves a copy. The node remembers this in memory until its etcd starts, and meanwhile publishes
an unreadable log as missing. A sole voter refuses the transaction, which has two operations. Peers of 0.5.0 need no change.

**A wrong guess.** That seemed sufficient. But the log can become readable again between two plans: c starts under {a, c}, b under {a, b}, and b and an old c are a quorum without a.
Spin finds that as `UNREADABLE_LOG_NOT_CONFIRMED`. A plan now names the token of such a member, as it does for one that fails to start.

`metadata_restart.pml` holds with 1,165,341 states for three nodes, and 702,688 for five.

## After a power loss

Then there is no such proof, and the model shows that a restart beside the unreadable log and safety beside an old disk exclude each other.
Waiting was built first, and passed the fault check. But one bad sector then needed an operator, which breaks G7 within the assumptions, and 0.5.0 restarted. The loss needs a second bad disk, and breaks no promise.
So 30 s of I/O errors still make a disk corrupt.

| Case, with three nodes | Before | Now |
|---|---|---|
| A disk fails while the cluster runs, and other nodes restart later | 30 s more | No wait |
| The same with reads that hang or are refused | Waits for that disk | No wait |
| I/O errors after a power loss | 30 s, and can lose writes beside an old disk | The same |
| Reads hang or are refused after a power loss | Waits for that disk | The same |

The last row is as for a machine that does not survive the power loss (K22). That stays too: with a write on two of three disks, two logs cannot exclude that the third has the only copy. Five nodes tolerate it.
