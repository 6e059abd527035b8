# Shared jobs for single records

One record costs a job as much as hundreds, because they fill the same ciphertext. A service that
scores one patient per request therefore wastes most of the cluster's work.

## Design

A scorer keeps at most two jobs active. A call that finds room starts a job at once. Otherwise it
joins the queued job, which starts when an active one completes. There is no timer, so batches grow
with the load.

- A record is validated before it joins a job. Row indexes are assigned in the critical section
  that concatenates the records, anew for each submission. A result must have the submitted job
  identifier, record count and plan.
- The callers do the work. One of them encrypts, the job runs asynchronously, and one of them
  decrypts. If that caller times out or is interrupted, another repeats the step. The submission is
  retried until the latest deadline of the job's callers.
- The plan is fetched for each job, as `run` does. `STALE_GENERATION` leads to a new encryption, for
  at most five submissions.
- A job is deleted in the background when it is read, fails or loses its last caller. A deletion can
  overtake its submission, so the outcome of an abandoned job triggers a second one. Closing the
  client waits up to 2 s for deletions.

A job remains until the tenant's retention period if the client closes or dies while it is active,
if its deletion runs out of retries, or if the service accepts a timed-out submission after both
deletions.

| Option | Why not |
|---|---|
| Collect calls for a fixed interval | A lone call would wait. Not measured |
| Threads owned by the scorer | Destruction would wait for retries, and a SEAL secret's Python callbacks would outlive their call. Not built |
| The first caller runs the whole job | Its timeout would fail the others. Not built |
| Follow the circuit's name | Queued records were validated against one version's columns and ranges |
| Four active jobs | Better for four callers, and worse for 64: see below |

## Measurements of the first design

[client-throughput](client-throughput.md) has the later changes. A 30-feature risk score at `auto`, Python threads in a closed loop, and a
local cluster of four workers. `run` and the scorer alternate three times for 4 s (1.5 s with one or
four callers). The 32-core machine had a load average near 30 from other work, which also ran on the
three cores, so only ratios count. Figures are medians, with the range in parentheses.

| Callers | `run`, calls/s | Scorer, calls/s | Ratio | Median latency, `run` and scorer |
|---|---|---|---|---|
| 64, client and cluster on 3 cores | 80 (67 to 85) | 624 (582 to 734) | 7.8 | 743 and 87 ms |
| 64, all cores | 406 (360 to 412) | 690 (585 to 711) | 1.7 | 152 and 91 ms |
| 4, all cores | 47 (45 to 50) | 34 (34 to 35) | 0.72 | 81 and 112 ms |
| 1, all cores | 20 (19 to 20) | 20 (19 to 20) | 1.0 | 49 and 49 ms |

The aim was 15 times release 0.3.0's 50 calls a second on 3 cores. 624 is 12 times that figure, which
was not measured again. A job takes 50 ms or more and most calls wait for part of another, so the
scorer is bound by latency, and more cores add little. The first round had a p99 of 0.74 s against
0.14 s later, probably for the first plan of each batch class.

Four active jobs against two, in two rounds of 2 s under a rising load: four callers get 45 calls a
second instead of 40; 64 callers get 371 and 459 instead of 420 and 635, and on 3 cores 249 and 505
instead of 291 and 629. Two were kept, since a scorer is for many callers.

## Rules

`Scorer::Create(client, circuit_json)` serves any number of threads that each `Score` one record. Up to
four calls get a job each. With more, one job is active, and calls that arrive meanwhile share the next. That waits
at most 30 ms for the last shared job's callers to call again. A record is validated before it joins a job, and each call ends at
its own deadline. A job is deleted once it is read, and cancelled and deleted when its last
caller leaves. `Client::Close` waits up to 2 s for these deletions, and leaves active jobs running.
Circuits with per-batch outputs are refused with `INVALID_ARGUMENT`.
