# Spare stores

## Problem

A restarted store must catch up with both peers. So after one machine was lost, any restart in its
group stopped the group until an operator started an empty replacement.

## Options

| Option | Outcome |
|---|---|
| Give the slot to a spare, and let it recover as any empty store | Unsafe: the old holder may only be cut off, and then acknowledges with a survivor. The model refutes it |
| Fence, copy, promote, with every store reading the membership from the coordinator at its start | Model-checked first (16 and 26 million states). But a coordinator with an empty etcd reads its records from the stores, which would wait for it; and restored metadata would hand out an old membership |
| **The same steps, with the membership on the stores' disks** | Chosen. No store needs a coordinator to start, and the coordinator adopts a later epoch from them |
| Spares that any group may take | Needs a rule for erasing another group's directory. A spare belongs to one group instead, which costs a machine per group and erases nothing |

## What the model found

With the membership on disk, a store that loses its disk falls back to the topology's epoch. The first
four versions of `tests/models/spare_store.pml` with that change were all violated, while the
simulator's first 30 histories passed on the second.

1. A survivor adopts the fence, the candidate copies from it, and it then loses its disk and catches up
   at the old epoch with the other survivor and the old holder. **The candidate now copies only after it
   has seen both survivors at the new epoch.**
2. The same can happen around the promotion. Making such a survivor catch up again was not enough.
   **Every catch-up after epoch 0 now waits in that way**, which replaced the extra rule.
3. The old holder loses its disk, the promotion is committed, and a survivor loses its disk before either
   survivor has heard of the promotion.
4. A replaced store returns with an empty disk and hears nothing of its replacement while both survivors
   lose their disks in turn, and one read spans all of that.

The first two causes are from reasoning, and the last two from Spin's trails. Those two were not fixed in
the protocol. They narrow when a disk stops counting as the group's one bad disk: once its store has
caught up, or it and both survivors have stored a membership without it. An operator sees that as the
spare serving, and the returned store being marked as a spare.

The final model holds for 2 changes of membership with 0 and 1 restarts before the acknowledgment (9.7
and 33.9 million states) and for 3 changes with none (49.6 million). The search of 4 changes was stopped
unfinished. Of `run.sh mistakes`, only `EPOCH_ON_WRITES_ONLY` and `COPY_BEFORE_FENCE` were run on the
final model, and both were refuted.

Not checked by the model: liveness, two different slots, and a restore of old metadata. The simulator
moves any slot, and a directed test covers the restore.

## The steps of a replacement

| Step | When | Effect |
|---|---|---|
| Fence | Both other stores serve, and have not reached the third for `spare_timeout_s` (60) | The spare becomes the slot's candidate. The slot counts toward no quorum |
| Copy | Both other stores have stored that epoch | The candidate copies everything from both |
| Promote | It lacks nothing | It holds the slot, and catches up like a restarted store |
| Or cancel | The old store responds, or the candidate is down or full for `spare_timeout_s` | The slot is unchanged |

## Timeouts and epochs

Once both other stores have not reached the third for `spare_timeout_s` (60), its slot stops counting toward quorums.
The spare copies everything from both, and then takes the slot. The change is cancelled if the old store
responds first, or if the spare is down or full for `spare_timeout_s`.

The lost disk counts as the group's one bad disk until the spare serves. If another store restarts before then, it waits
for the lost one. A replaced store that returns counts as bad until it is marked as the group's spare, which
`cluster status` shows. It keeps its old files until it is needed.

Two responses count together only if their epochs are equal. Stores keep the membership on their disks, so
a restore of old metadata does not undo a replacement.
