# Shards of the coordinator

## Problem

The design target is 1,000,000 jobs a minute. `coordinator_benchmark` drives live coordinators, etcd and stores
without payloads. One event loop completed 348,000 a minute at 144 us per job, and was 84 to 100% busy. Its profile is
flat: tenants' requests 21%, archival 10%, the commit log 11%, outcomes 7%, the scheduler 8%, and the rest links,
allocation and protobuf. No single change would give a factor of three, but most of the work divides by tenant.

## Options

| Option | New protocols | Why not, or why |
|---|---|---|
| Cells that lend each other workers | Tenant moves and lending, at each shift of the hot set | A hot tenant borrows workers that hold other tenants' keys |
| A replicated log of our own | Replication, recovery, cleaning and membership | It would save about 4% of a job's CPU time and 8 ms of idle latency. etcd carried a replay of 1,000,000 jobs a minute with a p50 of 19 ms |
| Shards with an election each, in any coordinator process | A network link to the scheduler, routing in the gateways, and durable tenant moves | Model-checked but not built. It spreads over machines, and a failover stops only one shard, although dispatch stops with the scheduler's either way |
| **Shards as threads of the one leader** | None | Chosen |

With one session, a tenant's shard is not durable state. So there are no moves, no routing record, no new stored format
and no second fence, and the count can change at any restart. The price is that one machine holds all shards, and that the
leader's own loop (links, commit log and scheduler) remains a limit.

A shard reaches that loop through two interfaces, `MetadataLink` and `SchedulerLink`. With one shard they are direct
calls, so the default pays nothing. Otherwise a bridge sends each loop iteration's calls as one batch.

## Found on the way

- With asynchronous links, a cancellation's `RemoveJob` can be overtaken by the same job's `AddJob`. A job that is being
  failed is now never added.
- The first run with four shards completed fewer jobs than one, 303,000 a minute, with the leader's loop 32% busy. A
  transaction held at most 2,048 mutations, or about 300 jobs. With 8,192, the next run completed 503,000. The machine's
  other load changed between these runs too.

## Shards with their own leaders

The threads stopped at 503,000 jobs a minute, because the leader's loop still carried every gateway request, the commit
log and the scheduler. They are in the history up to commit 31af7d3. The third option above replaced them.

Estimates and measurements from before it was built, at 1,000,000 jobs a minute:

| Resource | Evidence | Needed |
|---|---|---|
| The coordinator's loop | 115 to 155 us per job | 1.9 to 2.6 threads |
| The scheduler alone | 8 to 10 us per job with simulated workers, about 30 live | 13 to 50% of a thread |
| etcd, replaying real records through 1, 4 and 8 sessions | Commit p50 19, 18 and 26 ms; p99 177, 65 and 97 ms | 0.6 to 1.5 cores |
| A store's commit thread | 52 to 57% busy at 250,000 jobs a minute | 4 groups at least |

| Choice | Alternative | Why |
|---|---|---|
| A shard's coordinators are processes of their own | Any process leads several shards, a thread each | A connection belongs to one loop, so threads need a port each or a hop through the main loop. Processes need neither, and the topology places them. The bridges between loops went |
| A move destroys the `Shard` and recovers it from etcd | Each part forgets one tenant | A dozen parts hold tasks that refer to a tenant, and the audit log added more meanwhile. A rebuild cannot miss one. The price: the other tenants of both shards repeat their calls, and their open jobs run again |
| `main` reserves a new name with a stub, and the target creates the tenant | Create it in `main`, then move it | A creation would rebuild a loaded shard |
| Admission numbers start with the move count | An offset to the target's epoch | It needs no stored field and no arithmetic |
| A job belongs to every link that has added it | To the link with the latest epoch and move count | The scheduler needs no view of elections or moves. A delayed `AddJob` of the source cannot take a job from the target |
| A shard reuses the scheduler's admission decision for 50 ms, or [longer without refusals](coordinator-wake-ups.md) | The scheduler sends its limits every 20 ms | The shard need not know the fair queue's rules, and refusals still cost the scheduler a bounded amount |
| A freeze and an import reach the stores' copies before the other shard acts | etcd alone | A restore from old or empty metadata would find two owners, or none. The model has no restores; a directed test does |

`tests/models/tenant_move.pml` refutes these simplifications among others: switching a directory record and letting the
source notice later (two outcomes, a lost job, P2 and P4); exporting before the freeze is durable; keeping no stub;
writing the tenant's record first; releasing on any acknowledgment; and one input range per shard (an open job loses its
input).

## The scheduler's loop

It is the one serial part, and 17,000 jobs a second leave it 59 us each. `coordinator_benchmark 5 6000 1000` has 1,000
stub workers. All runs shared 32 cores with other work, at a load of 30 to 140, so only adjacent runs compare.

The first run showed 40 us per job and 804,000 jobs a minute. That flattered it: the stubs finished at once, so a few
of them got all tasks, many per message. With one thread and 10 ms per task, nearly every task and report is a TLS
record and a system call of its own.

| Change | The loop's CPU time per job |
|---|---|
| Accepted connections on three I/O threads | 60, 71 and 72 us, against 86, 147 and 122 without, alternating |
| The best of 32 holders instead of all | `ChooseWorker` and `CanRun` fell from 25% of the loop's samples to about 5%. The benchmark's circuit needs no key, so all 1,000 workers are holders |
| Workers by hash; a job's record without the fields that the scheduler ignores | Not measured separately |

What remains is flat: parsing and freeing protobuf messages, the hops between a stream's tasks, and cache misses.

Later, with provisional jobs in every shard, `coordinator_benchmark 4 1500 1000 10 1 1` took 47 us per job on that loop, in one run at 418,000 a minute and a load above 100. That would allow 1,270,000.

At first only a cluster with several shards had I/O threads, since a coordinator's configuration does not list the workers. One shard then used them for the connections beyond its first 128, and [now for all](coordinator-wake-ups.md). With 1,000 stub workers
(`coordinator_benchmark 1 1500 1000 5 1 1`) the loop took 75 and 81 us per job, against 100 and 103, at a load of 160. The builds also differed in their scheduler, and one more run of each timed out in its set-up.

## Rules in 0.5.0

Shards call each other directly, or through any coordinator that reaches both. A move starts only if the target's leader
responds, and the tenant has at most 128 MiB of unarchived records.

A tenant moves in three commits: the source freezes it, the target imports its records, and the source replaces them
with a redirect. A new leader resumes at any step. The open jobs of both shards then run again. A decommissioned shard first refuses
new tenants, and is removed once no redirect from shard 0 leads through it.
