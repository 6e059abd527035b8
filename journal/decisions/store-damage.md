# A store with a damaged, full or frozen disk

## Problem

Release 0.3.0 lost or misreported data in these cases, although it survived crashes and empty disks:

| Case | What happened |
|---|---|
| An open segment file is removed | The store repaired into the unlinked file. After all three stores in turn, no result remained |
| An open file of the index is removed | Nothing noticed until the next start |
| The index is corrupt | The intact segments were erased before the peers were asked |
| One bit flips in `replica.json` | The store erased itself or refused to start, depending on the bit |
| One bit flips in a cached payload | Readers skipped the digest for such a copy |
| Full stores restart | Catch-up waited for space, and only a serving store can delete |
| A group is full | The choice of a group ignored space, so adding one did not help. The store said `serving` |
| Any server's certificate | It could delete everything. One store at two addresses was a quorum |

## Decisions

**A write checks its file's name.** After `fdatasync`, one `stat` must find the same inode. The link
count would miss a file that was renamed or replaced by a copy. The maintenance also examines 256
segments, and the index's files, twice a second, so a loss is repaired without a read.

**Salvage the index, instead of erasing or moving the directory.**

| Option | Outcome |
|---|---|
| Erase, after checking the peers | They may be down, and "serving" does not say that they have everything |
| Move the directory aside, and remove it after catch-up | Needs twice the space, and still loses an object whose other copy was on an emptied peer |
| `rocksdb::RepairDB` | Not tried. It rewrites the directory in place, and would keep cursors beside lost rows |
| **Copy the rows with valid checksums into a new index** | Chosen. The segments stay where they are |

Any subset of the objects and tombstones that a store ever committed is a valid old disk, provided
that it has no cursors. Extents are never reused, so a stale row at worst names a hole, which fails
verification. Content that no row names is returned only after catch-up, and not even then if a peer
was rebuilding too.

**The identity file has a checksum, but the test is a distance of one bit** from the expected bytes.
A checksum alone cannot tell a corrupt version number from a later release's file.

**A full store catches up with names alone**, as it already did for corrupt objects, lists them under
segment 0 of the extents table, and fetches them when there is space. It reports that it lacks objects,
which stops `replace-store` on its peers.

**Two reserves.** Inputs, keys and results stop first and go to another group. Plans, manifests and
job records cannot, since readers look for them in the tenant's home group, so they may go on for up
to 768 MiB more. A home group that another program fills still stops them; moving one is not built.

**A stalled disk changes the status, not the quorum.** Three equally slow disks would otherwise stop
the group. Its responses report no space, so clients prefer other groups.

**Every read is hashed.** That takes back the saving of 0.2.0 for the first read of a payload.

## What went wrong

- **One flipped bit hid committed rows.** In a run that flipped every ninth bit of RocksDB's manifest,
  at least 4 of about 550 flips enlarged a record's size past the end of the file. RocksDB takes that for
  a torn write, forgets the later tables and replays its log, so the cursor was ahead of the data and
  no catch-up would have filled the gap. A torn tail is no corruption, and salvage needs space that a
  full disk lacks, so the store checks whether changing one bit of that size ends the file exactly. All
  128 bits of `CURRENT` and the last 430 of a table were harmless. A test that flipped three random bits
  per file had passed, on the old code too.
- **`cluster status` called a healthy node `recovering`** once in 450 runs. We suspected a reopened
  store. The hidden error was gRPC's "Failed to create security handshaker", apparently from a handshake
  that starts while another channel loads the shared certificates. The status now travels in frames.
- Never flushing at recovery, to let a full disk start, left a restarted store without table files. It
  now applies only below 128 MiB of free space.

## Tests

Six tests of `damaged_disk_test.cc` were run on the earlier code and did not pass: removed segments,
replaced segments, removed index files, a corrupt index beside empty peers, quarantine, and the cached
payload. The tests of the identity file, access, full and frozen disks, the paused peer, topologies and
the misdirected address were written with their fixes, and not run before them.

## Reserve files

If another program takes the free-space reserve too, the store removes its `reserve` file and reopens its index, so
deletions still commit. `startup-reserve` goes if the index cannot be opened otherwise.

## The response to each failure

The guarantees assume at most one lost, old or corrupt disk per group.

| Event | What happens |
|---|---|
| One store is down, paused or cut off | The other two serve |
| A store restarts, with its own, an old or an empty disk | It copies what it lacks from **both** peers. Until then it is `recovering`, and counts toward no quorum |
| A store restarts while another is down | Writes and reads by name are `UNAVAILABLE` until the other is back, or is replaced by an empty store. Reads by reference still succeed from any copy. |
| The whole group starts | All three catch up with each other |
| Content is corrupt, on the disk or in memory | Every reader verifies the digest and turns to another replica. A read or the scrubber makes the store fetch the object from a peer. The scrubber reads 8 MiB/s |
| A segment file is removed or replaced, even while open | No write to it is acknowledged. The store notices a missing file by itself and fetches its objects |
| The index is corrupt, or one of its files is removed | The store moves it to `damaged/`, builds a new one from its intact rows, and compares every name with both peers. Only then does it remove the old index and the content that no name refers to |
| Meanwhile a peer has an empty or damaged index too | The old index moves to `quarantine/` instead, and the store says so. Content without a name is kept until you remove that directory |
| An object is lost on this store and cannot be fetched yet | The state is `degraded`, and `cluster replace-store` refuses to erase another store of the group |
| The disk fills | The state is `degraded`. Inputs, keys and results are refused while less than 1 GiB, or an eighth of a smaller disk, is free; other objects below 256 MiB or a sixteenth. Reads, deletions and restarts continue: a full store catches up with names alone, and fetches their content once space is free |
| The disk stops responding | After 5 s the state is `recovering`, with that reason |
| The directory has another group or format version | The store refuses to start |

Each start of a store has a random incarnation number. A client counts two acknowledgments only if they agree
on these, so one from a process that has since lost its disk does not count.

## Rules in 0.5.0

| Failure | Effect | Action |
|---|---|---|
| A tenant is deleted on a full store | The erasure uses `index-reserve`: 1.5 times the index's logs, and up to 512 MiB of its tables | Nothing |
| Another program takes every byte that a store frees | Reads and deletions continue until the index has used the log space that it holds: a 256th of the disk, at most 8 MiB. The store then stops serving | Free some space |
| A store `cannot search` its `set-aside` | Objects that no other store has stay unreadable, and can block listings and backups | Remove the reported cause, or move that directory away, which loses those objects |
| A store reports `quarantine/` | Two indexes were damaged at once, so it keeps unnamed content | Remove it when unneeded |
