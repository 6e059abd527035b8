# The order of a backlog

## Problem

On separate machines, `secure` with 6 tenants at 80% of its highest rate lost each zone for 10 s. Some jobs of the hottest tenant, of all four circuits, then finished only when the load ended, after
up to 83 s. They spent 55 s outside the service and 18 s in the scheduler, while the median stayed near 1 s. That run's record of each job was not kept, so the causes below come from reproductions.

**Wrong guess:** that the scheduler's ranks starved a flow. With three paused workers at up to 68,000 jobs a minute, the simulator showed none without service. The hottest tenant's deep networks waited up to 95 s at
their fair share. But their work kept the pool half full, so up to 85% of that tenant's cheap jobs were refused, and the [windows](submission-windows.md) decided who waited.

## Causes

| Cause | Now |
|---|---|
| A tenant's flows share one share of the pool, and each window only replaced its own calls. A flow that began while the share was full had a window of zero, and its probe every 4 s was refused | A freed slot moves to the tenant's first waiter behind a smaller window |
| A call's wait ends after 10 s, which freed its slot although its job was open. Each replacement was refused, so the window collapsed | The client keeps the slot until the job finishes |
| The same in the gateway, which cannot follow a job | It frees the slot once the job can no longer be refused |
| The oldest job was each window's probe, and after a refusal it slept up to 5 s outside the queue | It returns to the head of the queue at once |
| Rolling sums of 0.3 core-ms shared the scheduler's first size class with risk scores of 12 | The classes start at 1/512 core-second instead of 1/64 |

**The same runs failed jobs.** With a cut every 16 s under overload, 173 of 38,135 jobs failed as "unavailable for 30 s", although no outage lasted 4 s. The time in a window between two outages counted as one
long outage. It no longer does.

## Measurements

A discrete model ran the real windows of one client and three gateways against three size classes with nine flows. The service stalled for 15 s, and a batch finished eight jobs. These are four minutes of one seed.
"Overtaken" is the longest time by which a job finished after a later one of its flow.

| | Overtaken at 1.2 times the capacity, s | Refusals | p99, s | Overtaken at 3 times, s | Refusals |
|---|---|---|---|---|---|
| Before | 15.4 | 4,229 | 93 | 38.4 | 13,139 |
| Only the client's kept slot | 10.6 | 982 | 75 | 30.9 | 10,117 |
| Only the gateway's early release | 10.4 | 3,225 | 98 | 22.4 | 14,469 |
| Only the return to the head | 9.5 | 3,451 | 82 | 10.9 | 12,887 |
| Only moving slots | 15.3 | 6,211 | 91 | 63.3 | 16,152 |
| All but the gateway's | 6.4 | 1,500 | 69 | 10.6 | 7,620 |
| All but moving slots | 3.0 | 997 | 78 | 3.6 | 7,799 |
| **All** | 1.0 | 1,213 | 72 | 1.0 | 5,090 |

That model did not starve a flow completely, because its batches leave free slots. `SubmissionWindowsTest`, whose service finishes one job at a time, does: a flow that starts late finished **none** of its 2,400 jobs in two
minutes, and now finishes over 1,400. The first version of moving slots gave it 80, because a move and the window's own probe became due together, and the probe's refusal blocked both.

The further size class, in the simulator: the hottest tenant's rolling sums waited at most 2 to 3 s instead of 13 to 16. The p99 of `secure` at 66,000 a minute was 1.5 and 1.1 s instead of 8.2 and 5.8, with two seeds. `scarce` and
`noisy-tenant` changed by at most 4%. A tenant with a backlog in every class now has eight shares instead of seven.

Two real clusters ran side by side on a busy machine, old and new, each with `secure` for three tenants on four worker threads at twice its capacity for 50 s. That is one run:

| | Jobs a minute | Refusals | p50, s | p99, s | p99 of rolling sums, s |
|---|---|---|---|---|---|
| Before | 8,112 | 512 | 31 | 63 | 60 |
| After | 8,626 | 107 | 23 | 57 | 3.1 |

Jobs of the other circuits were still overtaken by up to 13 s, against 19. A batch takes later jobs that fit, and one window can span two size classes; those shares were not separated.

## Options that were not built

| Option | Why not |
|---|---|
| One window per tenant | Refused expensive jobs would delay cheap ones that the service would admit |
| One window per size class of the scheduler | The pool of a client sees only a job's header, which has no cost, and quotas are shared across classes |
| One flow in the scheduler per window | A tenant would gain weight with each circuit. Dividing the weight changes it while jobs wait, which reorders their ranks |
| A wait as long as the job | The gateway charges the input until the call ends, so its memory would become the limit for all of a tenant's flows |

Two client processes of one tenant do not share a queue, so the order holds only within each.
