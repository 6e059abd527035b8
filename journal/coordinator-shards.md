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
