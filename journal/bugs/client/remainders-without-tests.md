# Remainders of earlier fixes to clients and gateways (K6, K48, K51, K53)

**Found by** a review of the journal, by reading.

| ID | How it shows | Cause | Why it has no test |
|---|---|---|---|
| K6 | The row labels of a job from before 0.5.0 cannot be verified once its last output's target is gone | They were bound under that secret alone, so [no fix is possible](lost-target-hides-other-outputs.md) | None was written. It needs such a job from an earlier release |
| K48 | One tenant's status calls and deletions, or two equally noisy tenants, can slow the others | Those calls have [no window](../../decisions/noisy-tenant.md#not-covered), and only a dominant tenant is throttled | It was never measured, and needs a benchmark |
| K51 | Right after the cluster's upgrade, clients of 0.4.0 refuse some circuits that they ran before | Merging by addition needs no key, so any client gets a plan of format 6 | It needs the programs of 0.4.0 |
| K53 | Further keys may leave a registered circuit without a plan, so that its jobs get `MISSING_KEY` | The search for a plan is [greedy](model-keys-displace-a-plan.md), and not monotonic in the keys | Both known cases are fixed, and no other is known |

**Open.** No fix was tried. By reading, K48 has two more cases: interleaved partial calls can pin uncharged buffers of gRPC, and after a reinstallation a gateway compiles without a memory limit until it restarts.
