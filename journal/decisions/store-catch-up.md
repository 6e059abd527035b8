# How a store catches up

## Problem

A write is acknowledged by two of three stores, and any store may return with an old or empty disk.
Nothing on that disk can tell it so. It must not then say "not found" for a confirmed object, restore
a deleted one, or have its earlier acknowledgment counted as a copy.

## Decisions

These were decided by reasoning and checked by `tests/store/recovery_test.cc`. Only the chosen
options were built.

**Both peers, not one.** Take a write on A and B, with C lagging. If A is down and B returns with an
old disk, B and C agree that the object does not exist. So a store serves only after catching up
with both peers. The price: while one store is down, a restart of a second stops the group's writes.
Reads by reference are exempt, because the digest proves them right whoever answers. A marker for a
clean shutdown would not help, since an old disk has one too.

**A change log, not a comparison of all names or a Merkle tree.** Every deleted job leaves
tombstones, 10,000 a second at the design load, so a full comparison makes a restart slower with the
cluster's age. A tree needs a hash update per change, and range tombstones that merge in different
orders make it awkward. With a log, the work follows the downtime. The cursor into a peer's log is
in the same database as the data, so an old disk brings its old cursor. A cursor is a sequence number
and the incarnation that wrote that entry, as in Raft's log matching. If the peer has no such entry,
its disk was replaced or its log truncated, and only then are all names compared.

**Random incarnations, not a counter.** A counter on the disk rolls back with it, and one in etcd
would make the stores depend on etcd. The race to exclude: B acknowledges, loses its disk and catches
up from A before the write reaches A; then A acknowledges, and the client counts two copies where
there is one. So B takes A's log head only from a response that shows A knows B's new number. Whatever
A commits later is acknowledged with that number, and the client sees that it differs from the one
in B's acknowledgment.

The first design had B announce its number in its requests. Random numbers have no order, so a
delayed request of a dead process could then restore an old number at A. Now A learns the number only
from its own sequential calls to B. That costs a restart up to one polling interval, 0.5 s.

**Stat needs two equal copies.** One copy would do to find every confirmed object. But a caller that
sees an object may rely on it, so a copy on one replica only is first repaired to a second.

**An unreadable object does not block catch-up.** If every peer's copy is corrupt, the store records
the name without content. Waiting would turn one lost object into a lost group, and skipping it would
let two stores call it "not found".

**Known gap.** A failed write can leave other content under a name on one replica, which the majority
replaces about 5 s later. If a disk of that majority is lost within those seconds, the rebuilt store
may copy the wrong one. That takes two writes of different content to one name, which the names of
keys, plans and results exclude by a digest or an attempt number. The names of inputs did not, until
[the fault check](fault-check.md) lost one that way; they now end in a random number.

## What went wrong

- **The full-disk test passed at first and then aborted in 1 of 4 runs on a loaded machine.** We
  suspected the write-ahead log. The backtrace showed RocksDB's informational `LOG` file: Debian
  builds RocksDB 7.8 with assertions, and the second line written after `ENOSPC` fails one. With a
  logger of our own and RocksDB's automatic recovery off, 45 of 45 runs passed on the same load.
- **Cursors and data are in different column families, which RocksDB flushes separately.** If a
  write-ahead log were lost, a flushed cursor could be ahead of unflushed data, a gap that no
  catch-up would fill. Found by review, not by a test; `atomic_flush` closes it.
- **A fixed hedge delay of 25 ms hedged healthy stores.** With `store_benchmark jobs --size 70000` on
  a busy disk, 3.19 to 3.63 bytes were written per input byte where two input copies need about 3.0.
  The delay now follows the recent latency.
- **Every error started the comparison of names again.** [That entry](../bugs/store/catch-up-restarts-after-timeout.md)
  has refill times under load, a CPU limit, a slow link and timeouts.

## A restart while another store is down, again

The group then stops taking writes, which is the most likely way to lose it in practice. We looked for a
way out and built none.

| Option | Why not |
|---|---|
| Count the recovering store's acknowledgments for writes only | Two copies would exist, but a Put could succeed on a deleted name or over other content. Archived jobs would stay unreadable, so a client could submit and then not fetch |
| While A is down, B promises C not to pair with A, and C copies B's log up to there | C is then complete, and B can recover from C alone. But if A was only cut off and C fails next, A and B cannot serve, as they do today. Neither can revoke the promise without C |
| Record the current pair in etcd | Solves both, except for a restart in the seconds before the record. It is a reconfiguration protocol of our own, and makes the stores depend on etcd |
| A store that stops cleanly gives its log head to a running peer, and resumes if its disk ends there | Safe, since that is only a pause. It covers a planned restart, which an operator can postpone anyway, and no crash |

Without a third party the two failures exclude each other. If A and B may acknowledge a write without C,
then B with an old disk and C cannot know of it.

## The client's operations

| Operation | Replicas | Outcome |
|---|---|---|
| Put | 2 of 3 fsync | Equal content again succeeds. Other content is `ALREADY_EXISTS`; a deleted name is `DELETED` |
| PutInAnyGroup | The same | For inputs, keys and results. Tries the groups in rendezvous order, those that are full or have no quorum last. `DISK_FULL` only if all are full |
| Get, GetRange | Any one whose bytes verify | A corrupt copy is reported and the next replica is read. `DATA_LOSS` if none verifies |
| Stat, GetByName | 2 that agree | `DELETED` if either has a tombstone. `NOT_FOUND` only if two caught-up replicas have nothing |
| List | 2 | Their objects minus their tombstones |
| Delete, DeleteRange | 2 of 3 fsync | Permanent. Later writes to the names are refused |

Anything less than a quorum is `UNAVAILABLE` after 10 s plus 1 s per 4 MiB, and a write that failed
so may still take effect. A read by reference may return a deleted object from a replica that has
not seen the deletion yet.
