# A small job's latency, and starting before acceptance

## Problem

An idle cluster should add under 10 ms to a small job. On an idle 8-vCPU virtual machine the median rolling
sum at `model-1024` took 21 ms at 20 jobs a second, of which 0.3 ms was arithmetic:

| Step | ms | From |
|---|---|---|
| Acceptance commit, dispatch and report | 5.8 | `service_s` less the task's times |
| Reading the input | 0.7 | Task trace |
| Computing | 0.3 | Task trace |
| Storing the result | 2.9 | Task trace |
| Both gRPC legs, admission, storing the input, the outcome commit, reading the result | 11.4 | The remainder |

A bare `fdatasync` took 0.44 ms there. The floor of four durable steps with one or two synchronizations
each is therefore about 3 ms on paper. The profile has no hot spot: 84% idle, 8% etcd, 6% our servers, and
no symbol of etcd above 0.12%. A transaction costs its three members about 10 core-ms, spread over wake-ups.
With the measured step costs, the floor of this protocol on this machine is 11 to 17 ms.

## Early start

We had rejected overlapping a job with its input's write, because a job would run before its acceptance. What
must not precede acceptance is only what is durable or visible. So the gateway sends the input's reference
as soon as the write is on its way, a store answers the worker from the unsynchronized bytes, and the worker
holds its result in memory until the acceptance commits.

- The scheduler compares digests at acceptance, because two submissions may share an identifier.
- A failure before acceptance is no outcome, for the same reason.
- The job is dropped after 0.5 s without acceptance, and with its generation.
- It costs two messages, so it is offered only while cores are idle, and at most 200 times a second.

Median ms of three alternating runs of 67 jobs, at five jobs a second:

| | Off | On | Gain in each pair |
|---|---|---|---|
| Rolling sum, `model-1024` | 27.7, 23.2, 18.7 | 22.7, 17.4, 18.3 | 5.0, 5.8, 0.4 |
| Risk score, `full` | 161.6, 144.4, 164.6 | 154.2, 137.0, 159.2 | 7.4, 7.4, 5.4 |

For the small job it can hide only the dispatch, the read and the arithmetic, about 2 ms, so the first two
gains are partly drift: release 0.1.0 took 42.6, 23.1 and 16.6 ms in the same rounds. A job that computes for
longer hides both the input's write and the acceptance.

## etcd

Median ms and the metadata role's core-ms per job, at 20 jobs a second, in three alternating runs:

| Variant | Median | CPU |
|---|---|---|
| Before | 16.4, 18.0, 18.5 | 30.8, 32.2, 33.5 |
| Transactions go to etcd's leader, and are spaced out | 17.5, 17.4, 18.9 | 32.1, 31.4, 33.7 |
| That and `GOMAXPROCS=1` | 16.5, 16.6, 18.4 | 24.1, 22.8, 25.8 |
| That and `GOMAXPROCS=2` | 14.9, 15.3, 18.8 | 25.8, 25.0, 29.7 |
| That and `GOMAXPROCS=2`, `GOGC=400` | 16.2, 20.0, 18.1 | 29.4, 35.4, 32.8 |

We kept two threads, which leaves one for requests during a snapshot. Finding the leader gained nothing over
loopback and was removed; it may save a round trip between distant members. The first spacing rule raised p99
from 23-26 to 37-41 ms, because one batch of deletions looked like load. It now needs two large batches in a row.

## Not built

Storing the result before acceptance would leave one write and one transaction in series, which we estimate at
12 ms on this machine. A coordinator that fails between the two then leaves results that no record names.
Collecting them needs result names in admission order, so that the next leader can delete a range, and
tombstone merging needs them in order of tenant and job. It would still miss the goal here.

## Small payloads with the task

An input or result of up to 32 KiB now also travels through the coordinator while fewer than 256 jobs are open, which
saves the worker's and the gateway's reads. Each change below was a build of its own. The builds ran at the same time on
a contended machine: `thousand` with 8 tenants and 2 workers, at 6,000 jobs a minute once and 12,000 twice.

| CPU time per job, relative to the row above | Worker | Gateway | Store | Coordinator |
|---|---|---|---|---|
| Inline payloads | 0.98, 1.04, 0.98 | 0.95, 0.94, 0.97 | 0.99, 0.98, 0.99 | 1.06, 0.97, 0.99 |
| "Computed" waits up to 5 ms to share the result's message | 1.01, 0.94, 1.01 | | | 0.96, 0.98, 1.02 |
| Resident keys in a hash table, and no copies of digests (the last two runs) | 0.99, 0.97 | | | |

The gains are small: over half of the worker's time is arithmetic, and its loop still sends three copies of the result.
The delayed report was dropped. A write took longer than 5 ms there, so it only added a timer, and a longer delay would
idle the compute threads. The machine was too noisy to show a change in latency.
