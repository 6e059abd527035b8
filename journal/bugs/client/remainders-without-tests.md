# Remainders of earlier fixes to clients and gateways (K6, K48, K51, K53)

**Found by** a review of the journal, by reading.

| ID | How it shows | Cause | Why it has no test |
|---|---|---|---|
| K6 | The row labels of a job from before 0.5.0 cannot be verified once its last output's target is gone | They were bound under that secret alone, so [no fix is possible](lost-target-hides-other-outputs.md) | It has one now; see below |
| K48 | One tenant's status calls and deletions, or two equally noisy tenants, can slow the others | Those calls have [no window](../../decisions/noisy-tenant.md#not-covered), and only a dominant tenant is throttled | It has one now; see below |
| K51 | Right after the cluster's upgrade, clients of 0.4.0 refuse some circuits that they ran before | Merging by addition needs no key, so any client gets a plan of format 6 | It needs the programs of 0.4.0 |
| K53 | Further keys may leave a registered circuit without a plan, so that its jobs get `MISSING_KEY` | The search for a plan is [greedy](model-keys-displace-a-plan.md), and not monotonic in the keys | Both known cases are fixed, and no other is known |

## K6

The job's header has only SHA-256(job, HMAC(secret, labels)). Whoever could verify labels without that secret could tell the HMAC from random bytes, and the service could then test guessed patient identifiers. So no fix is possible.
The command refuses the labels, and says that the host may lack a secret. `JobServiceTest.KnownIssueEarlierLabelsCannotBeVerifiedWithoutTheirTarget` shows it.

## K48

One tenant kept calls open against 600 archived jobs, while another ran one job at a time for 6 s. These are single runs at a load above 100 on 32 cores, with the second tenant's median latency:

| The first tenant | Before | With a window |
|---|---|---|
| Idle | 31 ms | 32 ms |
| 100 listings | 144 ms | 65 ms |
| 1,000 status reads | 50 ms | 61 ms |

Listings and status reads that do not wait now share a `WeightedQueue` in each gateway: 4 listings or 128 reads, and a reserve for tenants without one. That bounds their backlog at the coordinator, which two tests of `StatusBacklogTest` check.
It gained nothing for status reads, probably because their cost is in the gateway's loop, before any window. The flooding tenant completed 980 listings instead of 2,240.

Deletions had no window, and 128 status reads that waited for the stores filled the queue of all others. Each kind now has two queues. The first request is answered from the coordinator's memory, and only a job that needs the stores
continues in the second. The deletions' windows are 512 calls and 512 archived jobs. A status read of an archived job costs one more request to the coordinator; one of 0.5.0 answers the first as before.
Three tests of `StatusBacklogTest` failed without this. Reads that wait for an outcome have no window, because they cost the coordinator nothing while they wait, and the call rate bounds them.

## K51

A request for a plan states no release and no newest format, in 0.4.0 as in 0.5.0. A gateway could spare the first only by giving every client without a new flag a plan that does not merge. That would change the plans of all clients of 0.5.0, whose
keys were selected for the merging ones, so it was not built. The refusal is explicit, and an upgrade ends it.

## K53

`keys generate` and `keys extend` end with a check of every registered circuit against the final keys, also after the keys of models and leases. By reading, keys grow without that check only through explicit slices, and through the scorers' keys
of an import from SEAL. No circuit is known to lose its plan there. A monotonic search would have to try subsets of the keys, and was not built.

## The others

No fix was tried. By reading, K48 has two more cases: interleaved partial calls can pin uncharged buffers of gRPC, and after a reinstallation a gateway compiles without a memory limit until it restarts.
