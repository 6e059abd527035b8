# Windows instead of refusals

## Problem

Under overload every waiting job asked for admission again and again. Four mechanisms had grown around that: a gateway's `AdmissionThrottle` repeated the
coordinator's refusals, its `SubmissionQueue` and `CallStarter` paced new calls, and the client's `SubmissionBackoff` asked for admission before it sent a payload.
Three known issues remained: [a coordinator that lost half of its throughput, a gateway that stopped at 32,768 waiting calls](../bugs/coordinator/overload-lowers-throughput.md), and
[100,000 abandoned calls](../bugs/gateway/calls-wait-for-gateway-loop.md). Gateways issued 6 to 8 errors per completed job, and their cost tripled.

## Design

Three rules replace the four mechanisms.

| Rule | Class | What it bounds |
|---|---|---|
| After a refusal, a sender keeps as many similar submissions in progress as it had then | `CongestionWindow`, in the client and in the gateway | Refusals: a few per second and flow, at any offered rate |
| Every event that a client causes waits in a queue of its tenant, and an iteration of the loop runs 16 | `FairExecutor` | The length of an iteration. Requests are read only by those events, so the excess stays behind flow control |
| A connection has at most 2,048 calls, and is closed at twice that | gRPC, `ConnectionLimiter` | The calls that wait for the loop |

A flow is a tenant, a plan and the order of magnitude of the record count, so a small job does not wait behind large ones. A waiting submission ends with its job, so each
finished job releases the next, as an acknowledgment does in TCP.

## Options

| Option | Result |
|---|---|
| The shard grants each gateway a window per tenant, as first planned | Not built. It needs a message and a second estimate of capacity beside the scheduler's, and does nothing for the hop from the client, or where quotas or stores are the limit |
| A gateway stops reading a stream whose window is full | Not built. The stream also carries its tenant's small jobs, deletions and cancellations, which would wait behind the backlog. The client would get no `OVERLOADED`, so its timeout would not apply, and it would open further streams |
| A window that grows with each success | Not built. One spurious refusal at a window of 1 would serialize jobs of 10 s for minutes |
| A window that grows fourfold every 0.5 s without a refusal | **Failed**: 3 of 12 simulated cases fell to between 3,614 and 4,320 jobs a minute. Once refusals were 2 s late, the windows opened completely, 81,000 requests reached the shard, and no job finished for 30 s |
| One more call per 0.5 s, and a fourfold increment only after a call that began since the last one has ended | Built |

**Wrong guess:** that no refusal means spare capacity. It can also mean that the refusal is stuck in the queue that the window was meant to bound.

gRPC 1.51 enforces its limit on streams only after the client has acknowledged it, and forgets a stream at its cancellation. So the gateway also counts calls itself.

## Measurements

`OverloadThroughputTest` simulates the loops' costs, so the machine's load does not matter. Its three mixes of costs each complete 7,600 to 8,100 jobs a minute at 8,000 offered.

| Jobs a minute, one seed, 12 cases | Five times | Ten times |
|---|---|---|
| Before, as a fraction of the rate at 8,000 | 0.92 to 1.13 | 0.85 to 1.14, and about 0.5 with the slower gateway |
| Growth by time alone | 4,320 to 8,640 | 3,614 to 8,640 |
| Built, without client windows | 8,555 to 9,280 | 8,480 to 9,013 |
| Built | 8,480 to 9,120 | 8,586 to 9,066 |

With the real programs, in one run each on a machine at a load average of about 70, the limited coordinator finished 2,785 jobs per CPU second at five times its capacity and 3,178
without overload. The saturated gateway finished 1,882 jobs instead of 634 to 1,019, and 160,000 waiting submissions took it to 615 MiB instead of 2.6 GiB. The earlier figures are from other days.

The test's limits, rates and durations are unchanged. Its model of the client and the gateway now uses the new classes, and it also runs without client windows.

[gateway-loop.md](gateway-loop.md#on-an-idle-machine) has `tiny` at up to four times its capacity.

## Costs

- A refused submission sends its payload again, instead of asking for admission first. At one refusal per second and flow, 400 flows of 304 kB jobs would waste 120 MB/s. So a client's interval between
  increments doubles, up to 4 s, while each is refused. With 10 tenants that offered about ten times the capacity of one worker, in one run each on a busy machine, b65e0cf8 had 4.4 refusals per verified
  job, a fixed interval 0.8, and the doubling one 0.4. The idle tenant's p99 was 2.1, 1.9 and 2.8 s, above the limit of 1 s, and its jobs waited mostly in the scheduler.
- A window has no limit before its first refusal. In the simulation, the first seconds of a tenfold overload therefore still put 2,400 requests into the shard's queue, and no job finished for 6 s.
- After a refusal, a submission can wait up to 4 s in its client although capacity has returned.

## Rules in 0.5.0

A backlog stays in its client. After `OVERLOADED`, the gateway and the client library each limit a **flow**, which is a tenant's jobs of one
plan and similar size, to the submissions that were then in progress. This window grows again by one every 0.5 to 4 s, and exponentially
while submissions succeed. So a shard refuses a few submissions per second and flow, at any offered rate. A gateway holds up to 64 more for
up to 2 s, and refuses the rest itself.

The oldest waiter goes first, also after its refusal. A client's slot lasts until the awaited job finishes, and a gateway's until the job has finished or its input is stored. A freed slot
[moves](backlog-order.md) to an earlier waiter of the tenant behind a smaller window, at most every 25 ms, and not within half a growth interval of that window's refusal.

An iteration of a gateway's loop takes 16 new calls or other client events, in turn by tenant. It reads no further request meanwhile.
