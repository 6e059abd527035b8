# One weighted queue in the gateway

## The problem

The window of [noisy-tenant.md](noisy-tenant.md) bounded each tenant's operations by a latency signal. A tenant's rate is at most
its window over the latency, the window was the same for a tenant with 20% of the traffic as for one with 0.1%, and the signal
cannot tell a queue from a slower commit. With 150 ms added to every store commit for 12 s, at 45,000 jobs a minute on 6 cores:

| Window of 0.3.0 | p50, s | p99, s | The slowest 1% |
|---|---|---|---|
| On | 0.57, 0.58 | 8.2, 5.4 | Waited for a permit; all of the three busiest tenants |
| Off | 0.31, 0.30 | 1.01, 0.97 | The two slow writes; all tenants |

No window at all is not an answer either: the other tenants of `noisy-tenant` then had a p99 of 7 to 9 s. The dominant-tenant rules
took 11 files and three controllers, were fitted to that one scenario, cost about 37% of the throughput while active, and missed two
equal noisy tenants. A cancelled call stayed queued and still became a job, and queued inputs timed out one window after the other.

## Options

| Option | Verdict |
|---|---|
| A total bound that follows the latency | Has the same blind spot, and shrinks when the disks are slow |
| A total bound that follows a queue length which the stores report | Not built. It does not see a queue in the coordinator or on a link |
| A total bound that climbs the gradient of the throughput | Not built. It tells a queue from a slow commit, but needs seconds to converge, and throughput on shared machines varies more than its steps |
| **A fixed total bound, shared by running cost per weight** | Chosen. It has no controller to oscillate, and one tenant may use all of it |

The bound is a compromise that can be calculated. With 192 operations, a gateway carries 960 a second while each takes 0.2 s. Servers
that complete 1,600 operations a second work off the backlog of two gateways in 0.24 s. A tenant with nothing in progress uses a reserve,
so it does not wait in the gateway even if the running operations never finish.

Refusal is by time waited instead of queue length, so it means the same at any speed. Results go before inputs, because they finish work.

The same class bounds compilations. Their memory does not follow from the size of the JSON, by which they used to be charged: 64 circuits of
40 kB took 9.5 GB. Estimating it before compiling would repeat the compiler's analysis. Instead at most four run at once, the compiler's own limits
bound each, and the pool's closure holds the permit, so that cancelling calls cannot start more.

## Measured

`bench run --scenario noisy-tenant --workers 4 --tenants 10 --rate 20000 --warmup 3 --duration 12`, alternating, on 32 shared vCPUs with a load average of 45 to 115.
The new build also has every other change of this release.

| Seed | 0.3.0: p99 of the others, s | Jobs a minute | Queue: p99, s | Jobs a minute |
|---|---|---|---|---|
| 11 | 0.43 | 28,300 | 0.56 | 37,200 |
| 12 | 0.30 | 46,300 | 0.56 | 51,100 |
| 13 | 0.24 | 42,500 | 0.71 | 44,200 |

So the queue completed more jobs and protected the others less than the dominant tenant's window, and one run missed the limit of 0.6 s. In the first run the driver itself
was 0.23 s late at p99. The guess that a smaller bound would help was not confirmed: bounds of 192, 96 and 48 gave 0.33, 0.21 and 0.24 s on seed 12, and 0.31, 0.53 and 0.32 s on
seed 13, in runs of 8 s at a load average of 80 to 120. The machine's noise is greater than the effect, so the calculated bound stays.

## Key uploads

Each upload listed all earlier keys to check the quota, which is 8 million entries for 4,096 keys. A count in the coordinator would be exact, but
needs a commit per key and a repair after lost responses. Instead a gateway lists once and then accepts a sixteenth of the remaining quota, for at most 10 s.
Near the quota every upload lists, so the refusal comes where it did.

## Tests

The tests of the queue, of cancellation and of the compilation bound run on the simulator, so they could not be run against the threaded gateway.

## All rules and constants

The scheduler shares [workers](../../docs/architecture.md#scheduling) by weight. Gateways share the rest of a job's path, because
stores and the coordinator serve in order of arrival.

| Mechanism | Rule |
|---|---|
| Queue | A gateway has at most 192 inputs and results in progress, and each whole MiB of one counts once more. The next to start is that of the tenant with the least in progress per unit of weight, results before inputs. One tenant may use all of it |
| Reserve | 64 more are for tenants with nothing in progress, so a light tenant does not wait behind a backlog |
| Refusal | While an input of a tenant has been waiting for 2 s, its further ones get `OVERLOADED` at the call's headers, before the payload is received. Requests for admission alone get it from 1 s. Nothing waits longer than 5 s, and a cancelled call leaves the queue |
| Compilation | Three at a time, and a fourth for a tenant that has none, shared in the same way. A call waits at most 20 s for its turn. Calls for one plan share one compilation |
| Client | After `OVERLOADED` it asks for admission before each payload, until 2 s after the retry hint. After 8 refusals within 100 ms it refuses submissions itself for 100 ms |

`gateway_queue_wait_seconds` shows the waits. Deletions and status calls are limited only by the call rate.
A gateway that has reached no store group for 5 s reports it in `/health`, and refuses inputs with `UNAVAILABLE`.
Its `Ping` fails about a second after the coordinator or any store group has stopped responding, so clients move to another gateway.

## A smaller bound for a tenant with a backlog

A job's trace now has the gateway's phases, and they showed where the neighbours of a noisy tenant wait: 1 to 2 ms in this queue, but 77 to 95 ms for
the input's write and 45 to 55 ms for the result's, against 23 to 30 ms in 0.3.0. The full capacity of 192 was a queue in the stores.

While a tenant with nothing else in progress has started an operation in the last second, a tenant whose operations wait now runs at most 24, or as many as all
tenants without waiting operations together. A slow commit raises that sum, so the bound does not repeat the fault of the latency window. It is per tenant:
a bound on all backlogs together could keep a whole cluster at a low rate after one stall.

The command above with `--no-pinning`, alternating, at a load average of 85 to 150. Cells are the others' p99 in seconds, and thousands of jobs a minute.

| Seed | 0.3.0 | Without the bound | With it | `noisy-pair` without, in earlier runs | With it |
|---|---|---|---|---|---|
| 11 | 0.41; 25.8 | 0.69; 33.6 | 0.69; 25.1 | 1.68; 16.9 | 0.77; 14.8 |
| 12 | 0.38; 29.8 | 0.72; 33.0 | 0.55; 29.2 | 2.40; 20.6 | 0.59; 22.6 |
| 13 | 0.39; 35.6 | 0.48; 41.3 | 0.54; 34.3 | | 0.55; 27.5 |

The gain is clear beside two noisy tenants and not beside one, where it costs the noisy tenant the throughput that it had gained over 0.3.0. The
others' p99 stays above that of 0.3.0. A saturated host gives one event loop a smaller share than many threads, which may explain part of that.

## Overload

`overload` with 4 workers and 10 tenants, offering 170,000 jobs a minute for 15 s, completed 54,400 a minute. `scarce` just before it completed 41,500 of 45,000, so throughput
holds as far as this machine can show. The remaining tenant's p99 was 2.3 s, **which misses the limit of 0.6 s**. The driver itself was 1.2 s late at p99, but the
simulator, which has no driver or gateway, also gives 1.0 s, under `least-loaded-holder` too. The likely cause is the scheduler's burst allowance: when the overload
starts, every tenant gets 0.1 s of the whole pool in order of arrival, which is 0.9 s for nine. Scaling it by the pool's backlog was not tried, because
[misses](miss-batching.md) use the same ranks to recognize a backlog.

`regenerate` at 5,000 a minute, with 245 jobs in flight at the change, failed no job.
