# The audit log and usage

## Problem

Release 0.3.0 did not record who read, replaced, deleted or revoked what, and had no usage by tenant. The log must
survive failovers, be current within 10 s, and cost the main job at most 3%, which is about 1.1 of its 36 core-ms.

## Options

Only the chosen one was built, so the others have no measurements.

| Option | What a crash loses | Why not, or why |
|---|---|---|
| Gateways buffer events and write them to the stores | Up to a buffer, with results already sent | An auditor cares most about the reads just before a failure |
| Gateways write each event before they respond | Nothing | One more quorum write for each of a job's three events |
| Events inside the job's record | Nothing | A read of an archived job would make it recent again, and a listing by time would scan every job |
| One etcd record per tenant with all pending events | Nothing | It is rewritten in each transaction: about 100 kB for the busiest tenant at 130,000 jobs a minute (calculated) |
| **One etcd record per event, moved to the stores in blocks** | Nothing | Chosen |

Every response already waits for the next commit, because that is what makes reads linearizable. So a read's event
joins a transaction that happens anyway. A caller that waits for an open job gets its event with the outcome's commit.
Records leave etcd within 2 s, so they stay in log segments and never become keys. Usage is part of the small record
that each outcome already writes, so it is exact.

## Blocks

A block per flush would make 43,000 objects a day for a tenant with one job every 2 s. So a block with fewer than 512
events is rewritten with the next ones, under a greater name, and one range deletion removes its earlier versions.

- A sequence is the wall clock in microseconds, raised where needed to keep increasing. A counter would repeat after a
  loss of metadata, and epochs repeat between shards.
- The first draft extended every small block. By reasoning, a late range deletion could then remove the block of another
  term that ended at the same event. A block of recovered events is now never extended.
- The first draft also put recovered and new events into one block, and read blocks in order of their last event. After
  a loss of metadata, a recovered block can lie inside a longer one, and the listing would skip that one's first events.
  Recovered events now get their own block, and a listing orders its next 32 blocks by their first event. No test
  reproduces either case.
- About one simulated history in 11,000 failed a listing with `NOT_FOUND`. In seeds 115118, 120406 and 180090, the block's
  write had never been acknowledged: a store listing returns an object that one replica has, and the read then found it
  absent from the other two. No event was lost, because records leave etcd only after the acknowledgment. The listing now
  returns `UNAVAILABLE`, until anti-entropy has copied the block or a scan omits it. Skipping the block would not need the
  retry, but would hide a gap if that reasoning were wrong.
- At 500,000 unstored events a tenant's calls get `UNAVAILABLE`, except deletions, which may free the space. No test
  reaches that limit.

## Check

The 1,000 simulated histories follow the log during their faults and moves. At the end, it must equal what was read
earlier, with exactly one event per acceptance, deletion and generation and at least one per result received, and the
usage must count exactly the accepted jobs.

## Cost

Two builds differed only in a job's events and usage. Each ran `bench run --scenario scarce --parameters model-256
--tenants 40 --workers 4 --key-budget 1GB --rate 20000 --warmup 5 --duration 20 --no-pinning`, on 32 cores that other
work loaded two to four times over. Every result was verified. The figures are core-ms per job.

| Seed | Order | All servers, with | Without | Coordinator, with | Without |
|---|---|---|---|---|---|
| 1 | Alternating | 10.04 | 9.79 | 1.04 | 1.01 |
| 2 | Alternating | 9.46 | 9.00 | 0.99 | 0.92 |
| 3 | Alternating; the other load halved in between | 9.22 | 14.00 | 0.97 | 1.56 |
| 4 | Alternating | 12.84 | 13.09 | 1.42 | 1.39 |
| 6 | At the same time | 12.23 | 12.34 | 1.31 | 1.31 |
| 7 | At the same time | 10.09 | 9.85 | 1.06 | 1.00 |

The driver refused seed 5, whose expected outputs vary too little. A less loaded machine commits more often, which moves
the totals far more than the log does. The worst pair differs by 0.46 core-ms, which is 1.3% of the main job's 36, and
the coordinator's share is at most 0.07. The run at 130,000 jobs a minute was not repeated for this comparison.
