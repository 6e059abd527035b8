# Metadata nodes that respond but cannot work

## Problem

The supervisor took a peer for either healthy or absent. A node with a full, read-only, failed, slow or hung disk is neither. Every plan selected it, it held the one vacancy, and it hid
from the spare. Testers showed seven such outages ([restarts](../bugs/metadata/faulty-disk-blocks-restart.md), [spares](../bugs/metadata/spares-ignore-faulty-disks.md)), all beside enough healthy nodes.

## The rule

A node that cannot write neither votes nor claims a slot, but its log is still compared and copied.

| Part | How |
|---|---|
| Proof | The probe that timed the disk now also reports an error, less than 4 MB free, or no response for 5 s. A start and a claim require its success |
| A hung disk blocks nothing | The supervisor abandons a call once the probe hangs too, and an etcd that was killed in such a call. So the node still publishes its log |
| Every failed start counts | One function counts an error at any step, an exit and a stall. A faulty disk counts as three. The delay after it no longer blocks the loop, so the log is published meanwhile |
| A slow voter yields | It stops after 5 s if every commit needs it, a healthy node waits to vote, and all nodes reach each other |
| A vacancy expires | etcd's leader cancels it after 5 s without progress, if a healthy node waits. One of five nodes may rejoin beside an empty slot |
| A spare's timeout | It runs while a node has no quorum and either cannot write or keeps failing to start |

## Options

| Question | Option | Outcome |
|---|---|---|
| How does a plan learn of a faulty disk? | A new field that `PlanRestart` reads | Refuted on paper. A node of 0.5.0 would plan {a, b} while a new one plans {a, c}, and b and c are a quorum without a's log |
| | **As three failed starts** | 0.5.0 then copies that log and computes the same plan |
| What about the faulty node's log? | Treat the node as absent or empty | Spin: `UNWRITABLE_LOG_IGNORED` loses a write beside an old disk. It counts as absent only among five, and only if it publishes no log |
| Three nodes, one slow, one restarted | Longer timeouts for the rejoin | Not built: etcd's election timeout is 500 ms, so the quorum itself does not last |
| | **Restart without the slow one** | 11 and 20 s with flushes of 4.5 s, and 24 s with 0.5 to 0.8 s. Before: none in 100 s |
| Three nodes, one faulty, one empty | Retry the faulty one | It never starts. Two logs suffice for the comparison, so the healthy voter now starts alone, and the empty node joins it |
| Five nodes, one slot empty, another restarts | Add the new member before removing the old one | Keeps four voters, but needs a second address for the old member, which 0.5.0 refuses |
| | Restart all four | An outage for each step of a rolling restart |
| | **Three voters until the promotion** | Built. See the costs |
| A sole voter's vacancy | Remove the learner | Spin: `EXPIRY_BY_REMOVAL`. The removal can apply after the promotion, and one voter then accepts writes |
| | The same, and stay a sole voter until the removal is confirmed | My first design. Spin refuted it too: the promotion ends the vacancy, and other changes overtake the removal |
| | **Restart etcd** | That ends every request, and the log shows whether there was a promotion |

## The models

| Model | Covers | States |
|---|---|---|
| `metadata_restart.pml`, three nodes | Tokens, plans and copies; disks that break and heal at any step; pauses and crashes; one old or empty disk. No write is lost, and a healthy majority runs within a bounded number of rounds | 249,792 |
| The same, five nodes | One node's disk can be faulty, any one peer can be absent, and no supervisor pauses | 410,611 |
| `metadata_vacancy.pml` | Five slots, expiry of any vacancy, late requests. At least three voters | 13,553 |
| The same, with logs | Two nodes rejoin. In every state, a restart without any one node and with an old disk loses no write | 750,831 |
| `spare_member.pml`, `RETENTION=1` | Now also a sole voter's expiry | 133,418 |

Twelve new planted mistakes are refuted. One of them, `NO_OMITTED_TOKEN_CHECK`, is the protocol of 0.5.0: c plans {a, c} because b is failing, and pauses. b's supervisor restarts, which resets its count, and plans {a, b}.
If b's disk is old and a is slow to start, b and c are a quorum without the write. Faulty disks would have made that more likely. A plan now names the token of the member that it omits, and a member checks that after withdrawing its own.
The race was not reproduced on real nodes.

The models have no uncommitted entries, no [relayed states](../bugs/metadata/restart-beside-cut-metadata-link.md), no spare beside five nodes, and no sole voter beside a faulty partner. Unit tests and the simulator cover the last two.

**A wrong guess.** The first check of progress failed, and its trace suggested that a member stops while its partner is between its token and its start. The real reason was too few rounds. But the code did have that gap, and it was
[the cause of the failed fault check](../bugs/metadata/restart-livelock-under-load.md). The model shows it only once a start takes several rounds.

## Results

The testers' scripts, one run each, at load averages of 40 to 110:

| Scenario | 0.5.0, as the testers saw it | Now |
|---|---|---|
| Five nodes restart beside a full, read-only or hung disk | None in 125 s | 1.2, 0.9 and 6.0 s |
| One of five rejoins after another was lost while joining, or is full | None in 90 s | 10.3 and 0.7 s |
| A spare replaces a failed or hung disk, with a timeout of 8 s | Never | 9.0 and 13.8 s |
| Power losses of three nodes beside a full disk | 9 of about 60 hung | 0 of 38 |

In the fault check's new case with three nodes, jobs succeeded 14 s after a restart beside a full disk, 5 s beside a read-only one, 16 s beside a slow one and 17 s beside a hung one.
A failed disk took 38 s, of which 30 s are the wait for [an unreadable log](../bugs/metadata/suspect-metadata-log-omitted.md). With five nodes, no probe took 8 s.

Clusters of three and five were upgraded from 0.5.0 one node at a time. After each step all nodes restarted, also with a read-only disk on the upgraded node, and served within 7 s.

## Costs

- While one of five nodes rejoins beside an empty slot, there are three voters. A write is then on two disks, and a restart after a power loss in that second [needs all three](../bugs/metadata/four-of-five-do-not-restart.md).
- A slow voter that yields interrupts the service, even if the rejoin would have ended a little later.
- A node with less than 4 MB free no longer erases its log to make space.
- `MemberState`, `RestartPlan` and `GetMemberStateRequest` have new fields, and etcd's directory a new file. 0.5.0 ignores them. Its nodes keep their bugs, and a leader of 0.5.0 expires no vacancy.
