# One writer per cell

## Problem

Acceptance and outcome must each be written once, never by a replaced leader and never across a
generation change, at up to 5,000 jobs a second. One guarded etcd transaction per write cannot do
that: our earlier measurements give about 400 transactions a second per client and 3,400 with
sixteen, against 50,000 records a second in batches. They also show that leases expire spuriously,
that watches lose events, and that a timed-out transaction may still apply.

## Options

These were compared on paper; only the last was built.

1. **Gateways write acceptances, the coordinator writes outcomes.** Every transaction compares the
   tenant's generation key, and the coordinator learns of jobs through a watch. A batch fails as a
   whole when one tenant's guard fails, and the watch is the least reliable part of etcd.
2. **The coordinator writes, with several transactions in flight**, each guarded by the epoch and by
   the generation keys of its tenants. A delayed duplicate of an acceptance can land after the job
   was archived and bring it back, which gives a second outcome. Preventing that needs a guard per
   job and a key that outlives the job.
3. **The coordinator writes one ordered stream.** Each transaction compares the epoch and a sequence
   number and advances the number. This is a log: exactly once, in order.

## Decision

Option 3. The first design called for a guard on the tenant's generation state in each transaction. The
sequence number subsumes it: if the number matches, every record of the cell is exactly what the
event loop assumed, the generation included.

The price is latency. A write waits for the transaction in flight and then for its own, so it takes
between one and two commits.

State in memory changes when the write is queued, and answers wait for a later commit. The first
draft confirmed leadership only for "not found". Listing what a paused leader could say showed more
cases (a revoked certificate, `STALE_GENERATION` from a change that never committed, a job that
another request accepted a moment ago), so now every answer that reads state waits. The two
exceptions assert nothing: an admission, which acceptance checks again, and a request to retry.

Dispatch waits for the acceptance to be durable. Dispatching earlier would save one commit of
latency, but a leader that dies in between leaves a result object that no record knows, and nothing
would collect it.
