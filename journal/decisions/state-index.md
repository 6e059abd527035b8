# A listing by state

## Problem

`job list --state failed --limit 10` took 0.8 s with 12,000 stored results and 7.5 s with 120,000. The client filtered, so every record was read from two stores, parsed by the coordinator and sent through a gateway.

## Options

| Option | Verdict |
|---|---|
| Filter in the coordinator or in the stores | Still reads every record. It only lowers the constant |
| A bounded set of identifier ranges in etcd that covers the unsuccessful jobs | Exact for a few failures. With 200 spread over a million jobs, the ranges cover most records again |
| A secondary table in each store's index, derived from the content | It follows deletions and restores by itself. But a store would parse job records, a full store has names without content, and the index needs a migration |
| Archive blocks with a summary of their states | A listing still reads a summary per block, and [blocks were not built](packs.md) |
| **An empty object per unsuccessful job, named by its state and identifier** | Chosen. A successful job costs nothing |

Only the last was built. Queued and running jobs are all in the shard's memory, so those listings read no store.

## Why it is exact

- An entry is written before the record and deleted after it. So the entries are a superset, and the listing reads each one's record.
- Whether the index is complete is a recorded fact: a flag in the tenant's watermark record in etcd. An upgrade, a restore and a loss of metadata all start without it. A listing then reads every record as before, while the
  shard adds the entries in the background.
- Backups omit the index. Otherwise one could have an entry's tombstone together with the record that was deleted a moment later, and nothing could add that entry again.
- The tombstones of entries merge behind the watermark, as those of records do. That costs a tenant that deletes jobs two more tombstones.

## Measurement

With 12,000 and 120,000 stored results and a light load, the same command took 0.23 and 0.18 s, in one run on a busy machine. A million results were not tried. `StateIndexTest` counts the records that a listing reads.

## Limits

A listing of successful jobs reads the unsuccessful ones between them. `--circuit` is still applied by the client.
