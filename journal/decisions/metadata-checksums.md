# Checksums for the metadata

## Problem

etcd's database (bbolt) has no checksums, and a takeover read one member. With one flipped bit on one
metadata disk and a restart, release 0.3.0 read a retention period of 24 days as 5 s and deleted 5 of
5 results. Other bits disabled a tenant, or both coordinators. etcd's own periodic comparison found
such damage only after up to 5 minutes, and then stopped the whole cluster without naming the member.

## Options

| Option | Why not, or why |
|---|---|
| A checksum inside each value | Misses a flipped key or revision, which hides a record or exposes an older value. Every stored record would need a migration |
| Read two members and compare | Reads everything twice, and cannot decide when the third is down. A restart copies the leader's database to the third member, so damage can have the majority |
| `HashKV` and a majority alone | The same majority problem: it would erase the only intact copy |
| **A sum of per-key checksums in the leader record** | Chosen. Every transaction replaces that record anyway, so it costs one SHA-256 per etcd key written, and 18 bytes. One member's copy can be judged alone |

The leader record has a checksum of its own. A member with a damaged leader record fails the
comparison of every later transaction, and stays at a consistent but old state. So a takeover reads
that record from two members and replaces the later one. A cell without checksums is adopted when two
members have equal copies.

## Repair

Each supervisor checks its member at the first quorum and then every 5 to 60 s: the checksums, its
leader record against its peers', and `HashKV` against both peers, for what lies outside the cells.

The first design stopped a damaged member at once. That loses the quorum when the third member is
down, although the damaged member's log, which has CRCs, still votes correctly. It also deadlocks with
two damaged members. Now a damaged member hands over etcd's leadership, a rejoin waits for an intact
leader, and the member stops only when the other two have a quorum.

etcd's periodic comparison is off. The supervisors disarm alarms, after compacting and defragmenting
for `NOSPACE`.

## Measured

A sweep flipped one bit in one member's database or log, restarted the cluster, compared every tenant's settings
and committed a change. Almost half of the positions were random non-zero bytes, and the rest lay near records, the
membership, the access rules and etcd's indexes, in up to eight copies of the page. All 90 restarts passed, the slowest
in 5 s. In 11 the check reported the member, and in 7 etcd itself exited until the member rejoined.

## Found on the way

- A takeover could read the recovery marker from a sole voter just before its replacement, and commit
  just after it, so it reused a lost epoch. One run of the test suite under load hit this. The takeover
  now reads the marker again after its write.
- A coordinator's certificate could remove etcd members. Access control is now on. etcd 3.4 cannot
  forward a promotion under access control (from its source), so a rejoin talks to the leader.
- The supervisor's reader of `.snap` files ignored their CRC.

## Limits

Damage to all three copies is reported, not repaired. The `NOSPACE` test raises the alarm by request
instead of filling 8 GiB.
