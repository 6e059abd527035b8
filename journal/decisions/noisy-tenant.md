# A noisy tenant when the stores saturate first

`bench run --scenario noisy-tenant --workers 4 --tenants 10 --rate 20000 --drain-timeout 20`, on 8 cores
of a 32-vCPU AMD EPYC guest. Other builds and benchmarks shared the machine and its disk, with a load
average of 30 to 70, so single runs vary widely. "p99" is that of the other tenants, whose limit is 0.6 s.

## The problem

The scenario offers 1,450 jobs a second. In release 0.2.0 a job cost 4.9 ms on the four cores that the
workers leave: stores 1.9, gateways 0.9, etcd 0.8, coordinator 0.6, driver 0.6. That is a roofline of 820
jobs a second. Those cores were 96% busy, and the profile was flat: a third in the kernel, and no symbol
above 5%. The others' jobs took 0.12 to 0.2 s from acceptance to outcome, and 2.5 s in all at the median.
The rest was spent behind the noisy tenant's inputs and results, which gateways and stores served in
order of arrival. Making those cheaper would only move the rate at which that happens.

The driver submitted up to 3.9 s late at p99. That was an effect of the overload: with no change to the
driver it is now 0.01 to 0.02 s.

## Attempts

The first five rows are runs of 10 to 25 s. During rows 1 to 4 another program intermittently used
up the machine's thread identifiers. "Lone" is the jobs a minute that one tenant completes when it offers
60,000; release 0.2.0 completed 49,100 and 50,700.

| | Change | p99, s | Lone | Finding |
|---|---|---|---|---|
| 1 | A window per tenant in the gateway, for a queueing delay of 20 or 30 ms; a refused client asks for admission first | 0.33 to 0.44 | 29,300 | Stores and etcd batch less under a short queue. `scarce` at 40,000 had a p99 of 1.08 s against 0.46 |
| 2 | A delay of 50 ms | 0.47 | | |
| 3 | The same, in intervals of 250 ms instead of 100 | 1.1, 2.0 | 43,300 | Reacts too late |
| 4 | 20 ms only for a tenant with over half of the inputs, and else 150 ms | 0.57 | 37,400 | Refusals at 1,024 waiting inputs cost the lone tenant 28,000 retries |
| 5 | A queue of 4,096 unless dominant; dominant down to 40%; the client pauses for 100 ms | 0.38 | 46,700 | Refused calls fell from 28,800 to 3,200, and the lone tenant had none |
| 6 | Full length, seeds 11 to 13; the pause needs 8 refusals | 0.30, **0.64, 0.93** | | The shrunken window also applied to the other tenants of that gateway |
| 7 | A separate window for the dominant tenant | 0.54 (seed 13) | | The slow seconds were those in which the noisy tenant got twice its usual jobs |
| 8 | Shares halve in 1.6 s instead of 0.5 | **0.77** (seed 12) | | A wrong guess. Throttling itself pushed the tenant below 40% |
| 9 | **It stays dominant while 256 inputs wait** | 0.36, 0.48, 0.34 | See below | Chosen |

Release 0.2.0 had 7.0, 9.0 and 8.3 s on seeds 11 to 13, in runs that alternated with those of row 6. Row 9
ran 10 to 20 minutes later. From row 6 on, the new build also has log segments in etcd and automatic key
storage.

The servers of row 6 with the client and driver of 0.2.0, which send every payload, had 0.67 s in one
30 s run of seed 11, against 0.30 s with the new client. So the gateway's queues give most of the gain.

One delay for all tenants cannot work. At its highest rate `scarce` has a p99 of 0.6 s by definition, so a
threshold that leaves it alone has no margin for the noisy tenant's neighbours. Hence the two delays.
The coordinator decides who is dominant, because a gateway sees only its own tenants.

Two versions of the client failed existing tests. Asking for admission before every retry never ends at
a call rate of 1: the request takes the one call, and the payload is refused. Pausing after a single
refusal rejected a job for which a cancellation had just made room.

## What it costs

While a tenant is dominant the cell completed 26,600 to 28,600 jobs a minute, against 40,900 to 46,600
before. All of the difference is the noisy tenant's.

Without a noisy tenant no cost shows above the noise. These runs alternated, on seeds 11 to 13, with 4 workers:

| | Release 0.2.0 | Row 9 |
|---|---|---|
| `scarce`, 10 tenants, 36,000 offered for 12 s: jobs a minute | 34,400, 33,200, 35,700 | 35,900, 33,100, 35,600 |
| Its p99, s | 3.02, 0.27, 4.16 | 1.82, 0.28, 2.48 |
| One tenant, 60,000 offered for 8 s: jobs a minute | 43,900, 45,000, 42,500 | 49,400, 39,800, 42,000 |

The highest rate of `scarce` was not searched for again.

## Not covered

- Two noisy tenants of equal size are not dominant, so only the delay of 150 ms bounds them. Not measured.
- The signal is the fastest operation of an interval. One slow store group among several is not seen.
- Deletions and status calls have no window.
- Nothing was measured at `full`, or on several machines.

## Stored inputs

Admission did not bound them: one admission permits any number of uploads for 24 hours, each a new
object. The gateway now states each payload's size when it asks for admission, and the coordinator charges
it to the ticket. Releasing the whole charge with the ticket would not be a bound, because a repeated or
abandoned upload stays until every older ticket is released. So only a job's own inputs are released at
its outcome, and the rest when the floor passes.

## Rules in 0.5.0

Workers serve tenants by weighted fair queueing. A short task overtakes a long one, even of its own tenant. A tenant's jobs of up to
1/512, 1/64, 1/8, 1, 8, 64 and 512 core-seconds, and its larger ones, queue separately, and each queue has the tenant's weight. A queue's first
0.1 s of the pool's time is served in order of arrival, but only six parts per thread unless workers spend over 5% of their time receiving keys.
A queue of up to six parts overtakes a backlog of short parts after 0.3 s, even if its keys must be fetched.

Stores and the coordinator serve in order of arrival, so the gateways divide their capacity among the tenants. Each
gateway has at most 192 transfers in progress, and the tenant with the fewest per unit of weight goes next. Another 64
are reserved for tenants with none in progress. A tenant whose inputs have waited 2 s gets `OVERLOADED` before it sends
more. Compilations, at most four at a time, are shared in the same way. Deletions and status calls are limited only by
the call rate.
