# Five metadata nodes

## Problem

A [restart of three members](metadata-restarts.md) compares all three logs, so one lost machine and one restart stopped the cluster until an
operator acted. A write to three of five is in at least two of any four logs, and so survives one old disk. Three logs do not suffice: A, B and E
commit, A and B are down, and E is old.

## Options

All were refuted on paper, except the last. A unit test checks it on every assignment of five log lengths, for all six views at once.

| Which of four stopped members start | Counterexample |
|---|---|
| The three most recent logs | Supervisors may lack different members. With the write on A, B and an old D, the view without E starts C, the view without A starts D and E, and those three form a quorum |
| The same, after the four have agreed on the absent one | A member that delays its start can be left out of a second agreement |
| The best one as a sole voter | Two views give two clusters |
| **Those whose log is the most recent of the four, after the others have copied it** | None. A member that starts has every confirmed write, whatever the others do |

An earlier argument also claimed that the most recent of four logs has the highest elected term. It does not: a vote leaves no entry. An old disk
may have forgotten its vote for the absent member, so the plan raises each term above any that the four have seen.

If three cannot copy the log, because etcd has discarded the entries, they wait for the fifth. With all five the three most recent start, as
two of three do. A cluster that has fewer than four voters, as after the override, also waits for all five.

The roster is unchanged: one slot is vacant at a time, so there are always four or five voters.

## Results

At 2,000 jobs a minute on a loaded machine, one run each:

| Scenario | Three nodes | Five nodes |
|---|---|---|
| One is lost, and another restarts | Stops until the first returns | Longest gap 0.2 s, no failed job |
| Power loss, and one machine stays down | Stops until it is replaced | Serves 9.4 s after the power returns, with [the in-sync set](in-sync-set.md) |

The number cannot change while the cluster runs. That would need a roster whose slots and quorum change together, and a restore does it with one stop.
