# HANG-11: an overloaded coordinator loses over half of its throughput

**[Windows](../../decisions/submission-windows.md) have replaced the gateway's and the client's fixes below, and have ended [what remained](#what-remains).**

**Found by** a [benchmark on separate machines](../../decisions/review-streams-and-shards.md#the-saturated-coordinator).

**How it shows.** One shard was offered 130,000 jobs a minute and completed 45,000, about half of its capacity. It also
shows on one machine, with the coordinator paused so that it gets 4 to 6% of a core. In eight runs it finished 2,400 to
3,200 jobs per second of its CPU time when 8,000 a minute were offered, and then 640 to 1,300 when 40,000 were. Two
controls, with 8,000 both times, fell only to 2,100 and 2,300.

**Cause.** The profile is flat: no function grows with the load. The counters show two causes.

1. Nothing was refused until 4,000 jobs were open. A worker gets at most 32 tasks per thread and round trip, and
   acceptances made the round trips longer. The loop accepted three to five jobs for each that it finished.
2. Once refusals began, from that limit or from a quota, each retry of each waiting client cost the loop a request.

**Fix.** The loop counts as overloaded while a timer is late for over half of the time, averaged over a second; one pause
does not suffice. The scheduler then allows 384 open jobs plus 8 per thread before it refuses the tenants above their
share, and counts admitted jobs that have not arrived yet. A tenant without open or admitted jobs is not refused. After
a refusal by an overloaded coordinator, a gateway passes on only a window of similar admission requests, and repeats the
refusal for the others.

| Jobs finished in 28 s, with the loop at 3.5% of a core | Before | After, two runs |
|---|---|---|
| 8,000 a minute offered | 3,484 | 3,577 and 3,589 |
| 40,000 | 1,687 | 3,509 and 3,853 |
| 40,000, with a quota of 60 open jobs per tenant | 1,377, with 73,000 refusals by the coordinator | 3,399 and 3,805, with 9,000 |

The runs of a row were simultaneous, on a busy machine. The benchmark on separate machines has not been repeated.

**Failed attempts.**

- A lower limit that counted only accepted jobs oscillated between 100 and 1,000 open jobs, because all waiting clients
  were admitted together.
- A gateway that repeated a refusal for 250 ms still passed on 1,000 requests a second, because the round trip was longer
  than that. Throughput was no better than without any fix.
- A window that ended 3 s after the last refusal let bursts of 4,000 requests through.

Alone, the gateway's window did nothing for the first cause. With the quota, it gave the whole gain.

**Cost.** A timer every 20 ms. For up to 10 s after an overload, a gateway can refuse a burst of a tenant that it has just
refused; clients retry.

**Test.** `OverloadTest`, and `test_overloaded_coordinator_keeps_its_throughput`. Its first limiter forgot CPU time that
one pause did not cover, so on a busy machine the coordinator's share grew with its load and hid the drop. It also counted
a fixed 1% of a core that the main thread uses. The test now limits the loop's cumulative time, for twice as long.

## A second cause: refusals starved the gateway's loop

**Found by** that test. In one full run of the tests, the rate fell from 1,890 to 949 jobs per CPU second, below the limit of 0.6.
Six separate runs gave ratios of 0.71 to 1.38.

**Wrong guess:** that the test was at fault, because it measures the two rates one after the other. A version that ran both at once on
two clusters was rejected by an independent review: it gave 0.57 to 1.05 in ten runs, and 0.34 to 1.10 in eight with the detection of
overload disabled.

**Cause.** Counters every 3 s showed that the coordinator was idle in the bad runs: for over 10 s it accepted and refused almost
nothing. The gateway's loop was always running or waiting for a core. It spent about 0.2 ms on each refusal, and up to 18,000 waiting
jobs asked again and again. Each iteration served all new calls, so every step of an admitted job waited behind thousands of them.
Inputs then waited for over a second, for which the gateway refused every new job. It even missed its heartbeats.

A smaller loss: the gateway's window began only with the first refusal, and bursts of up to 6,000 requests reached the coordinator.

**Fix.** An iteration of the gateway's loop starts at most four new `SubmitJob` or `UploadJobPart` calls, in turn by tenant and method
(`SubmissionQueue`). Without a window, 32 similar admission requests are pending at once, and the others wait for up to 5 s.

Five busy processes on the core of the gateway's loop reproduce it. Three simultaneous pairs of runs, at 40,000 jobs a minute:

| | Before | After |
|---|---|---|
| Jobs finished in 24 s | 527, 539, 551 | 2,233, 2,431, 1,856 |
| Jobs accepted meanwhile | 104, 249, 38 | 1,867, 2,011, 1,881 |

With the queue alone, at eight calls an iteration, a run on two busy cores kept its heartbeats, but still had a burst of 2,800
refusals and a ratio of 0.68. Pausing the whole gateway does not reproduce the collapse.

**Rejected** without a prototype. A limit on each client's pending requests would not cover many clients, or those of 0.3.0.

**Cost.** Up to 32,768 calls wait in a gateway before its memory quota counts them. A tenant starts at most 32 similar uploads per
gateway and commit. Without overload, no cost was measurable: in three alternating runs of
`keylease bench run --scenario secure --tenants 4 --rate 3000 --warmup 8 --duration 12`, the servers took 165 core-ms per job (164 to 179)
at 45e2e42 and 172 (169 to 174) at 4b39d77, with p50 of 104 and 109 ms.

**Test.** `test_gateway_that_is_saturated_with_refusals_still_accepts_jobs`, `SubmissionQueueTest`, and
`OverloadTest.MostOfABurstBeforeTheFirstRefusalDoesNotReachTheLeader`.

## The live measure was too noisy

With both fixes, the first five runs of the throughput test's workload gave ratios of 1.53, 1.25, 0.88, 0.88 and 0.48. The last
had no counters, and ran beside builds and simulations, so its cause is not known. The test keeps its workload and limit, and a ratio
below the limit is an expected failure. A wrong result still fails it.

Its measure is imprecise in both directions. The first rate alone ranged from 930 to 2,450 jobs per CPU second on a busy machine. And
an idle coordinator uses little CPU time, so one collapsed run had a ratio of 1.22.

Two later runs with counters gave 0.76 and 0.80, and the gateway was not saturated. In the first 6 s at the higher rate, the coordinator
finished only 100 to 200 jobs, but wrote 5,800 to 7,400 records.

Six more runs on a busy machine varied the test's workload:

| Variation | Result |
|---|---|
| None, two runs | Ratios of 1.14 and 0.97 |
| 12 idle seconds between the rates, two runs | 0.81 both times. The idle coordinator wrote 2,700 and 3,200 records, in 0.1 to 0.2 s of CPU time; a measured period has 0.84 s |
| 8,000 jobs a minute twice | 1.08 |
| 8,000 four times, with the limiter polling every 0.3, 6, 0.3 and 6 ms | 2,551, 2,960, 1,608 and 2,280 jobs per CPU second. A fixed computation in the limiter took 334, 337, 421 and 436 µs |

So work does remain from the first rate, but letting it finish did not raise the ratio. Without any change of load or polling interval,
the measure fell to 0.63 and 0.77 of its earlier value, while the machine's cores became slower. That could account for 0.48 together
with a real loss of about a fifth, but no run with counters has reproduced that ratio, so the cause is not established.

## A measure that does not depend on the machine

`OverloadThroughputTest` complements `test_overloaded_coordinator_keeps_its_throughput`. The simulator charges the real coordinator for each
callback and byte, in three mixes that each give a capacity of about 8,000 jobs a minute. A gateway's call costs 0.2 or 1.2 ms. The test
counts jobs per simulated second, so an idle coordinator cannot raise the ratio. Its limit is 0.8 instead of 0.6, and it adds a factor of 10.

| Ratio to the rate at 8,000 a minute, over 24 s | 5 times | 10 times |
|---|---|---|
| Both fixes, five seeds | 0.92 to 1.13 | 0.85 to 1.14 in 28 of 30 runs; 0.46 and 0.64 |
| No detection of overload, one seed | 0.04 to 1.02 | 0.00 to 1.00 |
| No `SubmissionQueue` and no limit of 32 pending requests, one seed | 0.24 to 1.10 | 0.07 to 1.12 |

The two low runs had the highest cost per byte. Their jobs were late, and later periods of one exceeded the capacity. Over 72 s, that mix
gives 0.86 to 0.92 with the five seeds, so the test measures the factor 10 for that long. The jobs that are accepted before the overload is
detected probably cause the delay.

The model omits gRPC, TLS, job streams, call timeouts, and the bytes to etcd and the stores, and it imitates the client's retries. It checks no
decrypted result, and starts a new cluster for each rate. An independent review therefore rejected it as a replacement, and the live test
stays unchanged. In that review, five of the six cases failed without the detection of overload, and all six without the second fix.

## What remains

Over 72 s, the factor 10 with the slower gateway gives about half of the throughput, which the test expects to fail. That average hides a
complete stop. The real programs have not shown it.

**Cause.** That gateway can start 833 calls a second, and 1,333 jobs arrive. Its refusals are too slow to keep the clients paused, which
takes eight within 100 ms, so `SubmissionQueue` grows. At `kMaxWaitingCount`, 32,768, each new call starts a waiting one, so an iteration of
the loop is unbounded again. Once no refusals arrive, the clients' backoff expires, and they send payloads without asking for admission.
Counters for the first mix:

| 4 s ending at | Calls not yet started | Round trip of a granted admission | Jobs finished |
|---|---|---|---|
| 16 s | 15,116 | 0.4 s | 512 |
| 32 s | 32,590 | 0.4 s | 512 |
| 36 s | 35,060 | 1.5 s | 448 |
| 40 s | 37,420 | 2.3 s | 233 |
| 44 s | 45,775 | 4.5 s | 0 |
| 76 s | 67,989 | None granted | 0 |

The factor 5 with that gateway also stops, after 84 s. The test measures it for only 24 s.

**Attempts,** in the simulator, with the first mix and one seed.

| Change | Jobs a minute | Why it was not kept |
|---|---|---|
| None | 3,820 | |
| No `kMaxWaitingCount` | 8,213 | It confirms the cause, but 86,000 calls wait, and nothing limits their memory |
| A full queue refuses a new call at once, at the whole or half of a call's cost | 3,750 and 3,799 | The throughput still falls to zero |
| A refused client keeps at most 256 admission requests pending | 8,102 with 10 clients; 3,240 with 1,000 | It covers neither many clients nor those of 0.3.0 |

A fix probably has to stop the gateway from accepting calls from gRPC while the queue is full. The model cannot test that.

## An unexplained failure of the saturation test

In one full run of the tests at 611cb2f, `test_gateway_that_is_saturated_with_refusals_still_accepts_jobs` finished 6 jobs instead of at least 100. Its logs were not
kept. A newer test confined another gateway and two busy processes to the same core, and now uses another one. That is not shown to be the cause: nine further runs,
four of them beside that test, finished 634 to 986 jobs, and four at 719baef finished 927 to 1,019. A rare collapse, perhaps related to
[`CallStarter`](../gateway/calls-wait-for-gateway-loop.md), is not excluded. The test is unchanged.
