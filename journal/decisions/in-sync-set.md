# The stores' in-sync set

## Problem

A restarted store had to [catch up with both peers](store-catch-up.md). With one machine lost, any restart stopped the group: 393 jobs
failed in 45 s at 2,000 a minute, and with a spare 1,424 in 80 s if the restart came 10 s after the loss. After a power loss that one machine
did not survive, the cluster waited for an operator even with five metadata nodes (566 failed in 45 s).

If W of N stores acknowledge a write and a restart consults R, then one old disk is masked only if W + R ≥ N + 2. So W = 2 forces R = 3.

## Options

| Option | Outcome |
|---|---|
| A sequence number that is committed with the job's outcome | Unsafe. B returns at number 100 while the report of write 101 is delayed, matches etcd, and the outcome commits with one copy. Tombstones, keys and audit blocks have no outcome |
| A set of at least two members that all acknowledge, as in Kafka | Rejected on paper. A client that reaches only B and C cannot write while the set is {A, B}, which the present quorum allows |
| The coordinator keeps the set | Rejected on paper. A takeover reads the stores, so a lost zone would need two failovers in sequence |
| **Any slot can be excluded, by the stores, through the metadata nodes** | Built. With every slot excluded it is the old protocol, so that is the meaning of an absent record, and the state after an upgrade, a restore or the override |

A write needs all three acknowledgments, or two that carry the same **permit** to omit the third. A store gets a permit by writing the
exclusion to etcd when a client asks for it. Either other store includes the slot again: it drops its permit, waits until the slot has applied
its log, and changes the record unless there was another grant. A restarted store reads the record, and then copies one peer that is in sync,
if that peer serves or the store itself is in sync. `Stat` applies the rule of writes, because callers rely on what it finds.

Nothing could be deleted: the catch-up from both peers remains for an excluded peer, an empty disk, and a start without etcd. No format needs
the cluster version, since no earlier release connects to this one.

## What the model found

`tests/models/in_sync_set.pml` refutes eleven planted mistakes. With one restart the design held, and we wrote the code while the search
with two restarts ran. After 81 million states it found this:

1. A and B have permits to omit C. A acknowledges a write, and then includes C, which copies it.
2. C restarts with an old disk, and catches up from B alone. The write has not reached B yet.
3. B acknowledges with its old permit. The write counts, and C is in sync without it. An old disk at B then loses it.

600 simulated histories with 4,512 restarts on an old disk had not found it; a directed test reproduces it. A permit now ends when its holder
sees a new process in that slot. A stronger invariant, that a serving store in sync has the write, exposes the mistake in 179,000 states.
Comparing the third slot's incarnation at the client would block writes while that slot is down, because a restarted store never learns it.

The corrected model holds for two restarts, with two exclusions of one slot (162 million states), and for a write that all three acknowledge (186 million).
Both searches used hash compaction. No search with three restarts, or with exclusions of several slots, was finished.

A twelfth mistake let an excluded store catch up from a peer that has restarted too. Once the flaw above was fixed, the model held with it
(48 million states), so that rule may be unnecessary. It stays, because the searches of the design were made with it.

The model has one membership. A record therefore has the membership's epoch, a later epoch excludes every slot, and a spare is promoted only
once the record has its epoch. The simulator checks that part. Likewise, the seal of a decommissioned group counts only once it is recorded.
The simulated histories detect each of three planted mistakes.

## Inputs are exempt

The first version wrote inputs three times too. An overloaded cluster's stores already write twice the bytes of inputs and results, and
that would have added half. Inputs now need any two stores as before, and a store that has caught up with one peer never reports one as
missing. The price: a spare cannot finish in that state, because the lost store may have an input's only copy. The group serves meanwhile.
Recording only the input's name on the third store would remove that price, for one more small write per input; it was not built.

## Latency

A write now waits for the slowest of three stores. `bench run --scenario tiny --warmup 4 --duration 9` on 32 EPYC vCPUs, old and new alternately, with medians and ranges:

| Jobs a minute | p50 before | p50 after | p99 before | p99 after |
|---|---|---|---|---|
| 60,000, six runs | 26.5 ms (25.1 to 28.1) | 28.0 ms (26.9 to 29.6) | 41.1 ms (39.0 to 43.4) | 42.6 ms (40.2 to 43.9) |
| 300,000, three runs | 37.7 ms (37.6 to 45.2) | 42.9 ms (40.0 to 44.3) | 59.7 ms (57.7 to 82.4) | 70.2 ms (64.2 to 73.6) |

Beside a slow store, at 2,000 jobs a minute on 13 hosts in network namespaces. Old and new ran at the same time on a machine at load 150, three times.
The cells are each run's p99 in ms:

| One store | Before | After |
|---|---|---|
| Healthy | 210, 50, 110 | 130, 50, 110 |
| Paused for 80 ms of every 100 | 140, 100, 140 | 170, 120, 160 |
| Paused for 50 ms each second | 90, 70, 120 | 130, 80, 120 |
| Paused for 1 s of every 5 | 90, 80, 280 | 190, 180, 320 |
| Loses power | 70, 60, 390 | 130, 60, 210 |

So a stall now costs one timeout. No healthy store was excluded in the two runs whose logs were counted. Losing a zone with both leaders and a store gave gaps of 2.0 to 2.5 s in
four losses, against 2.2 to 2.8 s before, and no failed job. None of this was measured near the highest rate.

A restart beside a lost store now leaves a gap of 1.0 to 1.3 s, and fails no job.

The first timeout was a fixed 500 ms, which broke the existing limit of 500 ms for a write beside a paused store. It is now four hedge delays, from
100 to 500 ms. More exclusions are then spurious, so an inclusion skips the anti-entropy delay and takes about 2 s instead of 8.

## Two full stores

The in-sync set does not end the known issue of two full stores. To call a refused write unused while the third store is down, a full store must
prove that it never acknowledged it, which a restarted one cannot. Its peer's record would prove it only if the peer was in sync, and a store is
excluded as soon as it refuses a write that the other two accept. That overlooked the grants' identifiers, [which do prove it](../bugs/store/restarted-full-store.md).

An unacknowledged write on a cut-off store can appear in a listing and vanish. [Only studies could observe that](../bugs/store/unacknowledged-write-in-a-listing.md).

## Rules in 0.5.0

A restarted node's disk may be old, so it catches up before it counts. A metadata node needs both peers, or three of four, and the most
recent log wins. A store needs both peers. With its own disk, one that is **in sync** suffices, if that serves or both are in sync.

etcd records which stores are in sync: they have every acknowledged write but inputs, which need any two. A store that fails, or lags
for 0.1 to 0.5 s, is excluded until it recovers.
